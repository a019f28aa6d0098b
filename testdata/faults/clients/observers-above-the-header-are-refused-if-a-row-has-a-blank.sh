#!/usr/bin/env bash
# F161. A sheet names its observers above the header, and one row has no count. It comes in. CONTROL=1 has every count.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE counts (site TEXT PRIMARY KEY, n INTEGER, note TEXT)"
printf '%s\n' Observers:,Ana,Ben site,n,note "ford,$(pick '' 0),flooded" weir,9,dry >sheet.csv
works imported office counts sheet.csv
want "the sites" "$(ask office "SELECT site FROM counts")" "ford weir"
