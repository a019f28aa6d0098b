#!/usr/bin/env bash
# Kobo's zip of media has USER/attachments/FORM/SUBMISSION/NAME. The guide's command finds no photo there, and exits 0.
# In the control somebody has moved the photo to the top.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
dir=media/$(pick ana/attachments/9f2c/7b1e .); mkdir -p $dir; echo picture >$dir/1714.jpg
printf '%s\n' '= Census' village,photo,_id,_uuid,_index Oak,1714.jpg,501,7b1e,1 | book h.xlsx
run on office import --source h "$W/h.xlsx" --files "$W/media" --type photo=FILE
want "the photos" "$(ask office "SELECT count(photo) FROM h")" 1
