#!/usr/bin/env bash
# T130. T120, but a short file that updates another row comes between the corrected large load and the next list.
# Right (model-labelled): the next list asks, or keeps the correction. In the control no file comes between.
. "$(dirname "$0")/../../lib.sh"
own_settings
alone
{ echo id,people; seq 200000 | sed 's/$/,400/'; } >list.csv
must on office import homes "$W/list.csv" --key id
edit office "UPDATE homes SET people = 4 WHERE id = 1"
edit office "INSERT INTO homes VALUES (-1, 2)"
if triggered; then lines other.csv id,people -1,3; load homes "$W/other.csv" --update; fi
CONTROL= # a refusal is right in both
echo 0,5 >>list.csv
imports_or_asks '--base' office homes "$W/list.csv" --update
want "the first home" "$(ask office "SELECT people FROM homes WHERE id = 1")" 4
