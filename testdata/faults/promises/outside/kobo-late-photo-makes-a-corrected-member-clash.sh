#!/usr/bin/env bash
# Kobo fills a photo's _URL column once the file has arrived. The repeat's row is then taken for a new one, though the submission's
# _uuid shows no edit, and the office's correction clashes. In the control the address was there at first.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
download() { printf '%s\n' '= Census' village,_id,_uuid,_index Oak,501,7b1e,1 '= member' \
  name,age,photo,photo_URL,_index,_parent_table_name,_parent_index,_submission__id "Ada,400,1.jpg,$1,1,Census,1,501" | book h.xlsx; }
url=https://kobo.example.org/attachments/1/
download "$(pick '' $url)"; nightly h.xlsx; edit office "UPDATE h_member SET age = 40"
download $url; run on office import --source h "$W/h.xlsx"; want "the exit code" $code 0
want "the member" "$(ask office "SELECT age, photo_URL FROM h_member")" "40,$url"
