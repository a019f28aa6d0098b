#!/usr/bin/env bash
# T171. The office imports the wrong file, discards all of that, imports the right one and commits. Both change one same cell.
# Right (model-labelled): the next list, with a value that no file had, comes in. Control: the wrong file is never imported.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines list.csv id,n 1,1 2,2 3,3; load homes "$W/list.csv" --key id
if triggered; then
  lines other.csv id,n 1,100 2,200 3,300; must on office import homes "$W/other.csv" --update; must on office restore
fi
given "the sum" "$(ask office "SELECT sum(n) FROM homes")" 6
lines list.csv id,n 1,4 2,2 3,3; load homes "$W/list.csv" --update
lines list.csv id,n 1,4 2,5 3,3; run on office import homes "$W/list.csv" --update
((code == 0)) || wrong "an ordinary list is refused"
want "the sum" "$(ask office "SELECT sum(n) FROM homes")" 12
