#!/usr/bin/env bash
# A sheet was sorted with its header, so the traps #1 and #2 stand above that. They come in, or the import is refused.
# CONTROL=1 calls them A1 and A2.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE traps (trap TEXT PRIMARY KEY, n INTEGER, note TEXT)"
mark=$(pick '#' A)
printf '%s\n' "${mark}1,5,dry" "${mark}2,6,wet" trap,n,note weir,9,dry >sorted.csv
control_may_ask=1 imports header office traps sorted.csv
want "the traps" "$(ask office "SELECT count(*) FROM traps")" 3
