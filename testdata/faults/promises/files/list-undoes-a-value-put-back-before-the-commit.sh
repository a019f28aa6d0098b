#!/usr/bin/env bash
# T146. A list has 200 for 2. The office imports it, puts the 2 back, and commits. The next list still has the slip.
# Right (model-labelled): the next list asks, or keeps the correction. In the control the import is committed before it is corrected.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines list.csv id,n 1,1 2,2; load homes "$W/list.csv" --key id
lines list.csv id,n 1,1 2,2 3,3; load homes "$W/list.csv" --update
lines list.csv id,n 1,1 2,200 3,3 4,-99 5,5; must on office import homes "$W/list.csv" --update
triggered || must on office commit -m list
edit office "UPDATE homes SET n = 2 WHERE id = 2"
CONTROL= # a refusal is right in both
echo 6,6 >>list.csv
imports_or_asks '--base' office homes "$W/list.csv" --update
want "the second home" "$(ask office "SELECT n FROM homes WHERE id = 2")" 2
