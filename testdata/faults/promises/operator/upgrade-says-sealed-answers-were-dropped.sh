#!/usr/bin/env bash
# T20. With 0.5.0 ($OLD5) a curator accepts a plain value that came late for a private column, edits nothing, and upgrades.
# Right: no word of dropped edits, and no branch before-upgrade. CONTROL=1: she turns the value down.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "OLD5 must name a build of edda767b"; T=$OLD5
start "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT); INSERT INTO nests VALUES (1, '555')"; rules; joins ana
must on office readers add staff office@example.org --spare "$W/spare"
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(staff)"
clash ana "UPDATE nests SET phone = '556'"
exits 3 on office review; must on office resolve "$(pick --theirs --ours)"
new
run on office status
on office branch | grep -q before-upgrade && wrong "she is told that edits or answers were left out, and none were"
right "nothing is said"
