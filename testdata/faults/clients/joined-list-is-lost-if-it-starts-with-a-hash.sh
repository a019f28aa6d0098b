#!/usr/bin/env bash
# F206. A list of traps, #1 to #3, is joined above a wider file with the same heading. It is refused, or all rows come in.
# CONTROL=1 calls them T1 to T3.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE traps (trap TEXT PRIMARY KEY, n INTEGER, note TEXT)"; control_may_ask=1
p=$(pick '#' T)
printf '%s\n' trap "${p}1" "${p}2" "${p}3" trap,n,note "${p}4,3,wet" >traps.csv
imports header office traps traps.csv
want "the rows" "$(ask office "SELECT count(*) FROM traps")" 4
