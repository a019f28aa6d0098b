#!/usr/bin/env bash
# Two additions take a count past its CHECK. With 0.3.0 the curator opens the review and takes 5 off. She upgrades, and takes ours.
# Right: the 5 count, or she is told of a branch that has her edit. Control: she upgrades first.
. "$(dirname "$0")/../lib.sh"
[ -x "$UNFIXED" ] || broke "UNFIXED must name a build of 0.3.0"
new=$T; T=$UNFIXED
start "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER CHECK (n <= 100)); INSERT INTO traps VALUES ('T1', 50)" ana
save office "UPDATE traps SET n = n + 40"
clash ana "UPDATE traps SET n = n + 30"
exits 3 on office review
triggered || T=$new
step office sql "UPDATE traps SET n = n - 5"
T=$new
does office resolve --ours
kept_aside office "SELECT n FROM traps" 115
[[ $(ask office "SELECT n FROM traps") == 85 || $said == *undid* ]] || wrong "the count is $(ask office "SELECT n FROM traps"), and no undone edit is named"
