#!/usr/bin/env bash
# A list ends in a row of totals, and the refusal says to give --skip 5. The source remembers that line's number.
# In the next download line 5 is a real row, and it never comes in. In the control the first download has no totals.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
printf '%s\n' site,n,KEY a,1,k1 b,2,k2 c,4,k3 $(pick Total,7, '') > list.csv
must on office import --source list list.csv $(pick '--skip 5' ''); must on office commit -m first
printf '%s\n' site,n,KEY a,1,k1 b,2,k2 c,4,k3 d,8,k4 e,1,k5 Total,16, > list.csv
imports 'skip' office --source list list.csv --skip 7
want "the sites" "$(ask office "SELECT site FROM list ORDER BY 1")" "a b c d e"
