#!/usr/bin/env bash
# Two files are joined, and the second has one more column. Every row comes in, or the import is refused. CONTROL=1 has one header.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE counts (site TEXT PRIMARY KEY, n INTEGER, note TEXT)"
printf "$(pick 'site,n\nford,1\nmill,5\nsite,n,note\n' 'site,n,note\nford,1,\nmill,5,\n')"'pool,7,dry\nweir,9,wet\n' >joined.csv
imports 'header|fields' office counts joined.csv
want "the sites" "$(ask office "SELECT site FROM counts")" "ford mill pool weir"
