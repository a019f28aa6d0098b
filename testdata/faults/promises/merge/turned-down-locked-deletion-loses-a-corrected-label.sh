#!/usr/bin/env bash
# A107. Offline, Ann corrects a sample's label, and later deletes its site by a slip. The lock on sites holds that, and the curator
# answers ours. Right: the sample has the new label, or a conflict row asks. Control: no lock, and Bob's edit holds the deletion.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
rules $(pick "locked sites" ""); hears ann bob
triggered || save bob "UPDATE sites SET depth = 3 WHERE code = 'A'"
edit ann "UPDATE samples SET label = 'S9', mayflies = 14"
clash ann "DELETE FROM sites WHERE code = 'A'"
hears office; exits 3 on office review "$(ask office "SELECT DISTINCT branch FROM trail_held")"
run on office resolve --ours --table sites
[ "$(ask office "SELECT count(*) FROM trail_conflicts WHERE table_name = 'samples'")" = 0 ] || right "it asks"
must on office sync -m "The site stays"
want "the samples" "$(ask office "SELECT group_concat(label || '=' || mayflies, ' ') FROM samples")" "S9=14"
