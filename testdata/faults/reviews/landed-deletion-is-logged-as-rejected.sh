#!/usr/bin/env bash
# A314. Ben deletes a visit, whose count goes by cascade. In another commit he deletes a trap, which is locked. The curator answers ours.
# The visit and its count are then gone. Right (model-labelled): the history doesn't call that commit turned down. Control: he edits the trap.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE visits (id INTEGER PRIMARY KEY); INSERT INTO visits VALUES (1), (2);
  CREATE TABLE counts (visit INTEGER REFERENCES visits ON DELETE CASCADE, species TEXT, PRIMARY KEY (visit, species)); INSERT INTO counts VALUES (2, 'newt');
  CREATE TABLE traps (id TEXT PRIMARY KEY, note TEXT); INSERT INTO traps VALUES ('T1', NULL)" ben
set_rules curators office@example.org locked traps
MESSAGE=Visit edit ben "DELETE FROM visits WHERE id = 2"
MESSAGE=Trap clash ben "$(triggered && echo "DELETE FROM traps" || echo "UPDATE traps SET note = 'gone'")"
must on office sync; exits 3 on office review "$(branches office)"; conflicts office
finish office ours; must on office sync -m "The trap stays"; must on ben sync; echo "$said"
given "visits, counts and traps" "$(ask ben "SELECT group_concat(id), (SELECT count(*) FROM counts), (SELECT count(*) FROM traps) FROM visits")" 1,0,1
want "the commits that were turned down" "$(ask ben "SELECT message FROM trail_log WHERE standing = 'turned-down'")" Trap
