#!/usr/bin/env bash
# M227. T146, but 0.5.0 imports the list with the slip, puts the 2 back, and commits.
# Right (model-labelled): the next list asks, or keeps the correction. In the control the import is committed before it is corrected.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
new=$T T=$OLD5
alone
lines list.csv id,n 1,1 2,2; load homes "$W/list.csv" --key id
lines list.csv id,n 1,1 2,200 3,3; must on office import homes "$W/list.csv" --update
triggered || must on office commit -m list
edit office "UPDATE homes SET n = 2 WHERE id = 2"
T=$new CONTROL= # a refusal is right in both
echo 4,4 >>list.csv
imports_or_asks '--base' office homes "$W/list.csv" --update
want "the second home" "$(ask office "SELECT n FROM homes WHERE id = 2")" 2
