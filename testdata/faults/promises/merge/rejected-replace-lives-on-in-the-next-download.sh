#!/usr/bin/env bash
# T140. Ann gives a partial download --replace by a slip, and most-rows holds its deletions. One more night's download
# lands before the office rejects them. No later download has a flag. The expected result is model-labelled.
# Right: the next one deletes nothing, or asks. Control: no download comes before the rejection.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann; rules most-rows 2; hears ann
lists() { { echo label,site,mayflies; printf 'S%s,A,1\n' $1; } >d.csv; }
downloads() { lists "$1"; must on ann import samples "$PWD/d.csv" --source f "${@:2}"; }
downloads "2 3 4 5"; must on ann sync -m Monday
downloads 5 --replace; exits 3 on ann sync -m Tuesday
if triggered; then downloads "5 6"; must on ann sync -m Wednesday; fi
hears office; must on office review --reject "$(waiting)" -m no; hears office ann
lists "4 5 6 7"; run on ann import samples "$PWD/d.csv" --source f
! { triggered && refused replace; } || right "it asks"
((code == 0)) || wrong "the import failed"
asks ann sync -m Thursday; hears office
want "the samples" "$(ask office "SELECT label FROM samples")" "S1 S2 S3 S4 S5 S6 S7"
