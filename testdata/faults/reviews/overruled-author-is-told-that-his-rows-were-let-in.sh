#!/usr/bin/env bash
# Q101. Ben's 14 and Cy's 15 wait behind Ana's 13, which she reverts. The review asks about 14 against 15, and the curator takes Cy's.
# Right (model-labelled): Ben hears that he was overruled, and not that his only row was let in with no answer. Control: Ana doesn't revert.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE counts (species TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('mayfly', 12)" ana ben cy
save ana "UPDATE counts SET n = 13"
clash ben "UPDATE counts SET n = 14"
clash cy "UPDATE counts SET n = 15"
if triggered; then must on ana revert HEAD; must on ana sync; fi
must on office sync; exits 3 on office review; conflicts office
step office resolve --theirs --where "their_author LIKE 'cy%'"; finish office ours; must on office sync -m review
must on ben sync; news=$said; echo "$news"
given "the count" "$(ask ben "SELECT n FROM counts")" 15
grep -q 'yours was 14' <<<"$news" || wrong "Ben is not told that he was overruled"
! grep -q 'let in your rows' <<<"$news" || wrong "Ben is told that his row was let in"
