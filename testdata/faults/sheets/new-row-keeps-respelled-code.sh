#!/usr/bin/env bash
# Ana opens an exported CSV file in a spreadsheet, and adds a count for plot 007. It saves every 007 as 7, the new one too. The import
# puts the old cells right. Expected: the new row is of plot 007 too, or the import asks. With CONTROL=1 the file keeps its zeros.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE counts (id INTEGER PRIMARY KEY, plot TEXT, n INTEGER); INSERT INTO counts VALUES (1, '007', 12), (2, '008', 30)"
must on office export counts counts.csv
zeros=$(pick "" 00)
printf 'id,plot,n\n1,%s7,12\n2,%s8,30\n3,%s7,5\n' "$zeros" "$zeros" "$zeros" >counts.csv
try office import counts counts.csv --update
want "the total of plot 007" "$(ask office "SELECT sum(n) FROM counts WHERE plot = '007'")" 17
