#!/usr/bin/env bash
# M223. T153, but Ann corrects two labels before she commits the download. One row lands. The other is under a frozen site, and
# the office rejects it. The expected result is model-labelled.
# Right: the rejected row comes in again. Control: she corrects only the label of the row that is rejected.
. "$(dirname "$0")/lib.sh"
start "$SURVEY" ann; rules frozen "sites WHERE code = 'B'"; hears ann
printf 'label,site,mayflies\n%s,A,1\ns3,B,2\n' "$(pick s2 S2)" >d.csv
must on ann import samples "$PWD/d.csv" --source f
clash ann "UPDATE samples SET label = upper(label) WHERE label <> upper(label)"
hears office; must on office review --reject "$(waiting)" -m "not yet"; hears office ann
given "the samples" "$(ask ann "SELECT label FROM samples")" "S1 S2"
asks ann import samples "$PWD/d.csv" --source f
want "the samples" "$(ask ann "SELECT upper(label) FROM samples ORDER BY 1")" "S1 S2 S3"
