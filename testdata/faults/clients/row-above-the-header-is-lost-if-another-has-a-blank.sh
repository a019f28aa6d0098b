#!/usr/bin/env bash
# F208. Sorting has put the row of trap #A1, whose count is "lost", above the header. Another such trap has no count.
# The file is refused, or all rows come in. CONTROL=1 has "lost" there too.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE traps (label TEXT PRIMARY KEY, n TEXT, note TEXT)"; control_may_ask=1
printf '%s\n' '#A1,lost,flooded' label,n,note "N2,$(pick '' lost),flooded" N3,9,dry >traps.csv
imports header office traps traps.csv
want "the rows" "$(ask office "SELECT count(*) FROM traps")" 3
