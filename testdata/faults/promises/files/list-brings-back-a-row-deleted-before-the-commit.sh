#!/usr/bin/env bash
# T148. A list has a test row. The office imports it, deletes that row, and commits. The next list still has it.
# Right (model-labelled): the next list asks, or keeps the correction. In the control the import is committed before it is corrected.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines list.csv id,n 1,1 2,2; load homes "$W/list.csv" --key id
lines list.csv id,n 1,1 2,2 3,3; load homes "$W/list.csv" --update
lines list.csv id,n 1,1 2,200 3,3 4,-99 5,5; must on office import homes "$W/list.csv" --update
triggered || must on office commit -m list
edit office "DELETE FROM homes WHERE id = 4"
CONTROL= # a refusal is right in both
echo 6,6 >>list.csv
imports_or_asks '--base' office homes "$W/list.csv" --update
want "the test rows" "$(ask office "SELECT count(*) FROM homes WHERE id = 4")" 0
