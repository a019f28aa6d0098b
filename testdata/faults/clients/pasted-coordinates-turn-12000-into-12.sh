#!/usr/bin/env bash
# A German sheet has coordinates with points, and the count 12.000. That is 12000, or the import asks. CONTROL=1 has no marks between thousands.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE roosts (site TEXT PRIMARY KEY, latitude REAL, birds INTEGER)"
printf 'site;latitude;birds\nford;52.6011;500\nweir;52.5163;%s\n' "$(pick 12.000 12000)" >roosts.csv
imports 'decimal|thousand' office roosts roosts.csv
want "the birds" "$(ask office "SELECT birds FROM roosts")" "500 12000"
