#!/usr/bin/env bash
# Ana saves an export under another name, adds a row and imports it. Then she corrects that row in the same file.
# Expected: the correction is taken, once she has said that it is a later save. CONTROL=1 corrects an older row, which needs no question.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE t (id INTEGER PRIMARY KEY, site TEXT, species TEXT, n INTEGER); INSERT INTO t VALUES (1, 'weir', 'DM', 3), (2, 'ford', 'DO', 4)"
must on office export t "$W/t.csv"
{ cat t.csv; echo 3,mill,PP,5; } >mine.csv
must on office import t "$W/mine.csv" --update
must on office commit -m first
sed -i "$(pick s/PP,5/PP,6/ s/DO,4/DO,5/)" mine.csv
$(pick later_save "works imported") office t "$W/mine.csv" --update
want "the rows and their sum" "$(ask office "SELECT count(*), sum(n) FROM t")" 3,13
