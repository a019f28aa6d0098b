#!/usr/bin/env bash
# A58. Offline, Ann commits a new sample and a correction at a site. Later she deletes the site by a slip, and the lock on sites holds that.
# The curator answers ours. Right: the site has her earlier work. Control: no lock, and Bob's edit holds the deletion instead.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
rules $(pick "locked sites" ""); hears ann bob
triggered || save bob "UPDATE sites SET depth = 3 WHERE code = 'A'"
edit ann "INSERT INTO samples VALUES ('S2', 'A', 30); UPDATE samples SET mayflies = 14 WHERE label = 'S1'"
clash ann "DELETE FROM sites WHERE code = 'A'"
hears office; exits 3 on office review "$(ask office "SELECT DISTINCT branch FROM trail_held")"
run on office conflicts
run on office resolve --ours
must on office sync -m "The site stays"
run on ann sync
want "the samples" "$(ask office "SELECT group_concat(label || '=' || mayflies, ' ') FROM samples")" "S1=14 S2=30"
