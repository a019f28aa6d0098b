#!/usr/bin/env bash
# The phone numbers are left out by their column's number. The form gains a question before them, so the next download
# loses its sites and brings every phone number into the history. In the control the column is left out by its heading.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
printf '%s\n' site,phone,n,KEY a,555-0101,1,k1 > form.csv
must on office import --source form form.csv --ignore "$(pick 2 phone)"; must on office commit -m first
printf '%s\n' consent,site,phone,n,KEY ,a,555-0101,1,k1 yes,b,555-0102,2,k2 > form.csv
imports 'ignore' office --source form form.csv
want "rows with a phone number" "$(on office export form - | grep -c 555-)" 0
want "the sites" "$(ask office "SELECT site FROM form ORDER BY 1")" "a b"
