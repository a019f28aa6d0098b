#!/usr/bin/env bash
# F141. Ann gives a partial download --replace by a slip. most-rows holds the deletions, and she withdraws them all.
# The next night's partial download has no flag. The expected result is model-labelled.
# Right: it deletes nothing. Control: she reverts her commit instead of the review branch.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann; rules most-rows 2; hears ann
downloads() { { echo label,site,mayflies; printf 'S%s,A,1\n' $1; } >d.csv; must on ann import samples "$PWD/d.csv" --source f "${@:2}"; }
downloads "2 3 4 5"; must on ann sync -m Monday
downloads 5 --replace; must on ann commit -m Tuesday; slip=$(last ann); exits 3 on ann sync
must on ann revert "$(pick "origin/$(waiting)" "$slip")"; hears ann
downloads "4 5 6"; must on ann sync -m Wednesday; hears office
want "the samples" "$(ask office "SELECT label FROM samples")" "S1 S2 S3 S4 S5 S6"
