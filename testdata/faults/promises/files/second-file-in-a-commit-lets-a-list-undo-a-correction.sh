#!/usr/bin/env bash
# T165. F15, but another file is imported between the correction and the commit.
# Right (model-labelled): the next list asks, or keeps the correction. In the control no file comes between.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
lines list.csv id,n 1,1; load homes "$W/list.csv" --key id
lines list.csv id,n 1,1 2,400; must on office import homes "$W/list.csv" --update
must on office sql "UPDATE homes SET n = 4 WHERE id = 2"
if triggered; then lines other.csv id,n 9,9; must on office import homes "$W/other.csv" --update; fi
must on office commit -m lists
CONTROL= # a refusal is right in both
echo 3,3 >>list.csv
imports_or_asks '--base' office homes "$W/list.csv" --update
want "the second home" "$(ask office "SELECT n FROM homes WHERE id = 2")" 4
