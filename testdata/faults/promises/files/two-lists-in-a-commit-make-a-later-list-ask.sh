#!/usr/bin/env bash
# T170. The office imports Saturday's and Sunday's lists, and commits once. A cell goes 1, 2, 1. Nobody edits anything by hand.
# Right (model-labelled): Monday's list, with a value that the cell never had, comes in. Control: each list has its own commit.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines fri.csv id,n 1,1 2,1; load homes "$W/fri.csv" --key id
lines sat.csv id,n 1,2 2,2; must on office import homes "$W/sat.csv" --update
triggered || must on office commit -m Saturday
lines sun.csv id,n 1,1 2,3; must on office import homes "$W/sun.csv" --update --base now; must on office commit -m weekend
lines mon.csv id,n 1,7 2,3; run on office import homes "$W/mon.csv" --update
((code == 0)) || wrong "an ordinary list is refused"
want "the cell" "$(ask office "SELECT n FROM homes WHERE id = 1")" 7
