#!/usr/bin/env bash
# With deletedFields=true, Central exports a moved repeat under both its paths, as member~1 and member~2. The import starts two tables
# without the office's correction, and leaves the first one stale. In the control the repeat has not moved.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office
head=village,KEY,Status,Edits top=name,age,PARENT_KEY,KEY ada=Ada,400,uuid:a,uuid:a/member[1]
lines h.csv $head Oak,uuid:a,,0; lines h-member.csv $top $ada; zipped h.zip h.csv h-member.csv; nightly h.zip
edit office "UPDATE h_member SET age = 40"
lines h.csv $head Ash,uuid:c,,0 Oak,uuid:a,,0; rm h-member.csv
if triggered; then lines h-member~1.csv $top $ada; lines h-member~2.csv $top Di,7,uuid:c,uuid:c/roster/member[1]
else lines h-member.csv $top Di,7,uuid:c,uuid:c/member[1] $ada; fi
zipped h.zip h*.csv; run on office import --source h "$W/h.zip"
if triggered; then
  refused 'roster/member is new' || wrong "the import did not ask"
  run on office import --source h "$W/h.zip" --same-as repeat:member_2=member
fi
want "the exit code" $code 0
want "the members" "$(ask office "SELECT name, age FROM h_member ORDER BY name")" "Ada,40 Di,7"
