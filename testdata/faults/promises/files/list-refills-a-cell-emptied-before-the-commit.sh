#!/usr/bin/env bash
# T147. A list's new row has -99. The office imports it, empties that cell, and commits. The next list still has the -99.
# Right (model-labelled): the next list asks, or keeps the correction. In the control the import is committed before it is corrected.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines list.csv id,n 1,1 2,2; load homes "$W/list.csv" --key id
lines list.csv id,n 1,1 2,2 3,3; load homes "$W/list.csv" --update
lines list.csv id,n 1,1 2,200 3,3 4,-99 5,5; must on office import homes "$W/list.csv" --update
triggered || must on office commit -m list
edit office "UPDATE homes SET n = NULL WHERE id = 4"
CONTROL= # a refusal is right in both
echo 6,6 >>list.csv
imports_or_asks '--base' office homes "$W/list.csv" --update
want "the cells with -99" "$(ask office "SELECT count(*) FROM homes WHERE n = -99")" 0
