#!/usr/bin/env bash
# T153. F142, but Ann corrects the new row's label before she commits the download. The table is locked, the office rejects
# both rows, and she imports the download again. The expected result is model-labelled.
# Right: both rejected rows come in. Control: she commits the download before she corrects it.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann; rules locked samples; hears ann
printf 'label,site,mayflies\nS2,B,1\ns3,B,2\n' >d.csv
must on ann import samples "$PWD/d.csv" --source f
triggered || must on ann commit -m Monday
clash ann "UPDATE samples SET label = 'S3' WHERE label = 's3'"
hears office; must on office review --reject "$(waiting)" -m "not yet"; hears office ann
asks ann import samples "$PWD/d.csv" --source f
want "the samples" "$(ask ann "SELECT upper(label) FROM samples ORDER BY 1")" "S1 S2 S3"
