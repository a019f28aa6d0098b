#!/usr/bin/env bash
# M225. T146, but the next list leaves the corrected row out, and the one after it has the slip again.
# Right (model-labelled): that list asks, or keeps the correction. In the control the import is committed before it is corrected.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines list.csv id,n 1,1 2,2; load homes "$W/list.csv" --key id
lines list.csv id,n 1,1 2,200 3,3; must on office import homes "$W/list.csv" --update
triggered || must on office commit -m list
edit office "UPDATE homes SET n = 2 WHERE id = 2"
lines list.csv id,n 1,1 3,3 7,7; load homes "$W/list.csv" --update
CONTROL= # a refusal is right in both
lines list.csv id,n 1,1 2,200 3,3 7,7 8,8
imports_or_asks '--base' office homes "$W/list.csv" --update
want "the second home" "$(ask office "SELECT n FROM homes WHERE id = 2")" 2
