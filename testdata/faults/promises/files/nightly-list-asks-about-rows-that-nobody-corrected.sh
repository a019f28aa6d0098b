#!/usr/bin/env bash
# F143. The office replaces a table from a list each night. One night it corrects the one new row before the commit.
# The next list has that correction, and changes an older row. The expected result is model-labelled.
# Right: it goes through unasked. Control: the list was right, and nothing is corrected.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines list.csv id,n 1,1 9,9; load homes "$W/list.csv" --key id
lines list.csv id,n 1,1 2,2 3,3; load homes "$W/list.csv" --replace
lines list.csv id,n 1,1 2,2 3,3 "4,$(pick 400 4)"; must on office import homes "$W/list.csv" --replace
edit office "UPDATE homes SET n = 4 WHERE id = 4"
lines list.csv id,n 1,1 2,7 3,3 4,4; run on office import homes "$W/list.csv" --replace
want "the exit code" "$code" 0
