#!/usr/bin/env bash
# M88, P38, P49. Ann marks a tally, and then renumbers it and numbers it back, or deletes it and reverts that. She undoes the three commits, and carries the season over.
# The office has added 10 to it. Expected: her sync lands, with the addition. Control: she marks it after it has come back.
. "$(dirname "$0")/../lib.sh"
marked() { edit ann "UPDATE tallies SET note = 'checked' WHERE site = 1"; }
renumbered() { edit ann "UPDATE tallies SET site = 9 WHERE site = 1"; edit ann "UPDATE tallies SET site = 1 WHERE site = 9"; }
reverted() { edit ann "DELETE FROM tallies WHERE site = 1"; must on ann revert HEAD; }
failed=
for slip in renumbered reverted; do
  afresh
  start "CREATE TABLE tallies (site INTEGER, year INTEGER, n COUNTER, note TEXT, PRIMARY KEY (site, year));
  INSERT INTO tallies VALUES (1, 2026, 3, NULL), (2, 2026, 5, NULL), (3, 2026, 1, NULL)" ann
  send office "UPDATE tallies SET n = n + 10 WHERE site = 1"
  for step in $(pick "marked $slip" "$slip marked"); do $step; done
  must on ann undo 3
  edit ann "INSERT INTO tallies SELECT site, 2027, n, note FROM tallies"
  (lands_with ann "SELECT n, note FROM tallies WHERE site = 1 AND year = 2026" 13,checked) || failed+=" $slip"
done
[ -z "$failed" ] || wrong "a tangle:$failed"
