#!/usr/bin/env bash
# M223. T153, but Ann corrects two labels before she commits the download. One row lands. The other is under a frozen site, and
# the office rejects it. The expected result is model-labelled.
# Right: the rejected row comes in again. Control: the rejected row's label needs no correction.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann; rules frozen "sites WHERE code = 'B'"; hears ann
printf 'label,site,mayflies\ns2,A,1\n%s,B,2\n' "$(pick s3 S3)" >d.csv
must on ann import samples "$PWD/d.csv" --source f
clash ann "UPDATE samples SET label = upper(label) WHERE label <> upper(label)"
hears office; must on office review --reject "$(waiting)" -m "not yet"; hears office ann
given "the samples" "$(ask ann "SELECT label FROM samples")" "S1 S2"
asks ann import samples "$PWD/d.csv" --source f
want "the samples" "$(ask ann "SELECT upper(label) FROM samples ORDER BY 1")" "S1 S2 S3"
