#!/usr/bin/env bash
# B13, with no crewmate. Ben's row is held, and he hasn't heard. He edits it again, pulls, answers the clash, and adds a row to another table.
# Right: that row lands. Control: he doesn't pull.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE TABLE visits (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1, '')" ben
rules; hears ben
save office "UPDATE t SET v = 'office'"
edit ben "UPDATE t SET v = 'ben'"
cp -r ben unheard; exits 3 on ben sync; rm -rf ben; mv unheard ben
edit ben "UPDATE t SET v = 'ben again'"
if triggered; then exits 3 on ben pull; run on ben resolve --ours; ! refused curator || right "his answer is refused"; must on ben commit -m answer; fi
edit ben "INSERT INTO visits VALUES (1)"; run on ben sync
hears office; want "the shared visits" "$(ask office "SELECT count(*) FROM visits")" 1
