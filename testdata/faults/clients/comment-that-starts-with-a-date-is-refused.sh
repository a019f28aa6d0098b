#!/usr/bin/env bash
# F162. A logger's file starts with a comment that has a date. It comes in. CONTROL=1 has a word before the date.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE counts (site TEXT PRIMARY KEY, n INTEGER)"
printf '%s\n' "# $(pick '' 'Read ')2026-05-01, logger 7" site,n ford,5 weir,9 >logger.csv
works imported office counts logger.csv
want "the sites" "$(ask office "SELECT site FROM counts")" "ford weir"
