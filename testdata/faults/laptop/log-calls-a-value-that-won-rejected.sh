#!/usr/bin/env bash
# Ben's value is held. Ines turns it down on her laptop, while Tom takes it and syncs. Ines pulls, and agrees with Tom.
# Expected: the row's past doesn't mark the value that stands as rejected. With CONTROL=1 Ines doesn't review by herself.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 10)" ben ines tom
send office "UPDATE t SET n = 11"
send ben "UPDATE t SET n = 12" 3
if ! control; then exits 3 on ines review; must on ines resolve --ours; must on ines commit -m "Keep 11"; fi
exits 3 on tom review; must on tom resolve --theirs; must on tom sync -m "Take 12"
if ! control; then exits 3 on ines pull; must on ines resolve --theirs; must on ines commit -m "Tom is right"; fi
must on ines sync; must on ben sync
given "the value" "$(ask ben "SELECT n FROM t")" 12
want "marks on Ben's 12" "$(ask ben "SELECT count(commit_standing) FROM trail_history_t WHERE id = 1 AND commit_author LIKE 'ben%'")" 0
