#!/usr/bin/env bash
# T172. Lists have dated names. One slip is put back before its commit. Later lists change that cell, with --base now, and bring it
# back to 0. Right (model-labelled): the next list comes in, as the correction is long overwritten. Control: they bring it to 1.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines 1.csv id,n 1,0 2,0; load homes "$W/1.csv" --key id
lines 2.csv id,n 1,99 2,1; must on office import homes "$W/2.csv" --update; edit office "UPDATE homes SET n = 0 WHERE id = 1"
lines 3.csv id,n 1,3 2,1; load homes "$W/3.csv" --update --base now
lines 4.csv id,n 1,4 2,1; load homes "$W/4.csv" --update
lines 5.csv id,n "1,$(pick 0 1)" 2,1; load homes "$W/5.csv" --update
lines 6.csv id,n 1,6 2,1; run on office import homes "$W/6.csv" --update
((code == 0)) || wrong "an ordinary list is refused"
want "the cell" "$(ask office "SELECT n FROM homes WHERE id = 1")" 6
