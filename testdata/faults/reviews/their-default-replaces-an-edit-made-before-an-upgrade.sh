#!/usr/bin/env bash
# Both add `depth`, with the defaults 0 and 5. With 0.2.0 the curator opens the review, and corrects a depth from 3 to 0. She upgrades, and
# takes their default. Right: her 0 stays, the answer is refused, or she is told of a branch that has it. Control: she upgrades before the correction.
. "$(dirname "$0")/../lib.sh"
[ -x "$OLD2" ] || broke "OLD2 must name a build of 0.2.0"
new=$T; T=$OLD2
start "CREATE TABLE t (id INTEGER PRIMARY KEY); INSERT INTO t VALUES (1), (2)" ana
save office "ALTER TABLE t ADD depth INT DEFAULT 0; UPDATE t SET depth = 3 WHERE id = 1"
clash ana "ALTER TABLE t ADD depth INT DEFAULT 5"
exits 3 on office review
triggered || T=$new
must on office sql "UPDATE t SET depth = 0 WHERE id = 1"
T=$new
does office status
kept_aside office "SELECT depth FROM t WHERE id = 1" 0
cleanly_refused 'by hand' office resolve --theirs && right "the answer is refused"
want "the depth" "$(ask office "SELECT depth FROM t WHERE id = 1")" 0
