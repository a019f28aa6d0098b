#!/usr/bin/env bash
# A new row of a list is corrected and committed. The commit is undone, and the row's key replaced. Right: no clone has that key.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE homes (name TEXT PRIMARY KEY, note TEXT)"
lines list.csv name,note "07700 900123,wet"; must on office import homes "$W/list.csv" --update
edit office "UPDATE homes SET note = 'dry'"; must on office undo
save office "UPDATE homes SET name = 'elm'"
unsent "07700 900123"
