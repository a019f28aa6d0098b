#!/usr/bin/env bash
# With splitSelectMultiples=true, Central adds a column when anybody first picks a choice, and writes 0 in it for all older rows.
# Each old row of the repeat is then taken for a new one, so the office's corrections clash. In the control no new choice is picked.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
head=village,KEY,Status,Edits
lines h.csv $head Oak,uuid:a,,0; lines h-member.csv name,age,ill,ill/flu,PARENT_KEY,KEY Ada,400,flu,1,uuid:a,uuid:a/member[1]
zipped h.zip h.csv h-member.csv; nightly h.zip; edit office "UPDATE h_member SET age = 40"
lines h.csv $head Ash,uuid:c,,0 Oak,uuid:a,,0
if triggered; then lines h-member.csv name,age,ill,ill/flu,ill/tb,PARENT_KEY,KEY Di,7,tb,0,1,uuid:c,uuid:c/member[1] Ada,400,flu,1,0,uuid:a,uuid:a/member[1]
else lines h-member.csv name,age,ill,ill/flu,PARENT_KEY,KEY Di,7,flu,1,uuid:c,uuid:c/member[1] Ada,400,flu,1,uuid:a,uuid:a/member[1]; fi
zipped h.zip h.csv h-member.csv; run on office import --source h "$W/h.zip"
want "the exit code" $code 0
want "the members" "$(ask office "SELECT name, age FROM h_member ORDER BY name")" "Ada,40 Di,7"
