#!/usr/bin/env bash
# F141. Ann gives one download --null 0 by a slip. most-rows holds the emptied counts, and she withdraws them all.
# The next night's import has no flag. The expected result is model-labelled.
# Right: the zeros stay, and the new one comes in. Control: she reverts her commit instead of the review branch.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann; rules most-rows 2; hears ann
printf 'label,site,mayflies\nS2,A,0\nS3,B,0\nS4,A,0\nS5,A,3\n' >d.csv
must on ann import samples "$PWD/d.csv" --source f; must on ann sync -m Monday
must on ann import samples "$PWD/d.csv" --source f --null 0; must on ann commit -m Tuesday; slip=$(last ann); exits 3 on ann sync
must on ann revert "$(pick "origin/$(waiting)" "$slip")"; hears ann
given "the zeros" "$(ask ann "SELECT count(*) FROM samples WHERE mayflies = 0")" 3
printf 'label,site,mayflies\nS4,A,0\nS5,A,3\nS6,A,0\n' >d.csv
run on ann import samples "$PWD/d.csv" --source f
must on ann sync -m Wednesday; hears office
want "the samples with no mayflies" "$(ask office "SELECT label FROM samples WHERE mayflies = 0")" "S2 S3 S4 S6"
