#!/usr/bin/env bash
# T22. The home's files are copied to a new server, and the office names that the home. An analyst's script, which only pulls, runs after that.
# Right: it gets the new count, fails, or is told of the move. CONTROL=1: the new home is filled by a sync.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE counts (n INTEGER); INSERT INTO counts VALUES (10)" analyst
if triggered; then cp -r host moved; must on office remote add new "$W/moved"; must on office remote home new; else move_home; fi
save office "UPDATE counts SET n = 99" new
run on analyst pull
((code != 0)) || sed "s|$W||g" <<<"$said" | grep -qiE 'moved|former|not the .*home' && right "it is told"
want "the count after the pull" "$(ask analyst "SELECT n FROM counts")" 99
