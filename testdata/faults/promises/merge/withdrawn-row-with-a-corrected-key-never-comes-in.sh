#!/usr/bin/env bash
# F142. Ann imports a download, and corrects one new row's label. Its rows wait, since Bob has deleted their site. She
# withdraws them, he reverts his slip, and she imports the download again. The expected result is model-labelled.
# Right: both withdrawn rows come in. Control: she corrects the count instead of the label.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
printf 'label,site,mayflies\nS2,B,1\ns3,B,2\n' >d.csv
edit bob "DELETE FROM sites WHERE code = 'B'"; slip=$(last bob); hears bob
must on ann import samples "$PWD/d.csv" --source f; must on ann commit -m Monday
clash ann "UPDATE samples SET $(pick "label = 'S3'" "mayflies = 3") WHERE label = 's3'"
must on ann revert "origin/$(waiting)"; hears ann bob; must on bob revert "$slip"; hears bob ann
asks ann import samples "$PWD/d.csv" --source f
want "the samples" "$(ask ann "SELECT upper(label) FROM samples ORDER BY 1")" "S1 S2 S3"
