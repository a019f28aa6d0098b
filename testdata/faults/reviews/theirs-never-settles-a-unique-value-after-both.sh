#!/usr/bin/env bash
# Ana renumbers a bird that the office has edited. The curator answers both, so two rows have one ring, and then takes theirs for that.
# Right: only Ana's row has the ring, or the answer is refused. Today resolve exits 0 and counts the conflict rows as settled,
# but they and the tables stay as they were, however often it is run. Control: theirs is the first answer.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, note TEXT, ring TEXT UNIQUE); INSERT INTO birds VALUES (2, NULL, 'A17')" ana
save office "UPDATE birds SET note = 'moulting'"
clash ana "UPDATE birds SET id = 5"
exits 3 on office review
if triggered; then cleanly_refused 'unique' office sql "UPDATE trail_conflicts SET take = 'both'" && right "both is refused"; fi
cleanly_refused 'ours|SQL|unique' office resolve --theirs && right "theirs is refused"
finish office theirs
want "the birds with that ring" "$(ask office "SELECT id FROM birds WHERE ring = 'A17'")" 5
