#!/usr/bin/env bash
# T140, with a revert. Ann gives a partial download --replace by a slip. One more lands before she reverts it.
# Right (model-labelled): the next one deletes nothing, and a --replace that she then gives is remembered.
# Control: no download comes before the revert.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann
downloads() {
  { echo label,site,mayflies; printf 'S%s,A,1\n' $1; } >d.csv
  must on ann import samples "$PWD/d.csv" --source f "${@:2}"; must on ann commit -m night
}
labels() { ask ann "SELECT label FROM samples"; }
downloads "2 3 4 5"
downloads "4 5" --replace; slip=$(last ann)
! triggered || downloads "4 5 6"
must on ann revert "$slip"
downloads "4 5 6 7"
[ "$(labels | xargs)" = "S1 S2 S3 S4 S5 S6 S7" ] || wrong "the samples are $(labels | xargs)"
downloads "3 4 5 6 7 8" --replace
downloads "4 5 6 7 8 9"
want "the samples" "$(labels)" "S1 S4 S5 S6 S7 S8 S9"
