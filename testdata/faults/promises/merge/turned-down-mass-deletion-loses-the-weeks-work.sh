#!/usr/bin/env bash
# A103. Offline, Ann commits three corrections and a new sample. Then she empties the table by a slip, and most-rows holds that.
# The curator answers ours to the rule, and theirs to what follows. Right: her earlier work is there. Control: she adds no sample.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; INSERT INTO samples VALUES ('S2', 'B', 30), ('S3', 'B', 40), ('S4', 'B', 50)" ann
rules most-rows 3; hears ann
edit ann "UPDATE samples SET mayflies = 1 WHERE site = 'B'"
! triggered || edit ann "INSERT INTO samples VALUES ('S5', 'A', 7)"
clash ann "DELETE FROM samples"
hears office; exits 3 on office review "$(ask office "SELECT DISTINCT branch FROM trail_held")"
run on office resolve --ours --where "kind = 'rule'"
run on office conflicts
run on office resolve --theirs
must on office sync -m "The samples stay"
want "the samples" "$(ask office "SELECT group_concat(label || '=' || mayflies, ' ') FROM samples")" "S1=12 S2=1 S3=1 S4=1$(pick ' S5=7' '')"
