#!/usr/bin/env bash
# Central exports the current version's fields. A repeat that a new version puts into a group keeps its file's name, but that file
# has no rows of the older submissions, whose Edits stay 0. The import deletes them all. In the control the repeat stays where it was.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
head=village,KEY,Status,Edits,FormVersion old=(Oak,uuid:a,,0,1 Elm,uuid:b,,0,1)
members=("Ada,uuid:a,uuid:a/member[1]" "Bo,uuid:a,uuid:a/member[2]" "Cy,uuid:b,uuid:b/member[1]")
lines h.csv $head "${old[@]}"; lines h-member.csv name,PARENT_KEY,KEY "${members[@]}"; zipped h.zip h.csv h-member.csv; nightly h.zip
triggered && members=()
lines h.csv $head Ash,uuid:c,,0,2 "${old[@]}"
lines h-member.csv name,PARENT_KEY,KEY "Di,uuid:c,uuid:c/$(pick roster/ '')member[1]" "${members[@]}"; zipped h.zip h.csv h-member.csv
run on office import --source h "$W/h.zip"
want "the exit code" $code 0
want "the members" "$(ask office "SELECT name FROM h_member ORDER BY name")" "Ada Bo Cy Di"
