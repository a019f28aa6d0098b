#!/usr/bin/env bash
# R57. Ana empties a tally of 3. Ben empties it too and adds 3. Only that row waits, and each answer gives its side.
# Control: he adds 4.
. "$(dirname "$0")/../lib.sh"
added=$(pick 3 4)
story() {
  afresh
  start "CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER); INSERT INTO traps VALUES ('T1', 3); CREATE TABLE notes (note TEXT PRIMARY KEY)" ana ben
  send ana "$1"
  edit ben "UPDATE traps SET n = 0; UPDATE traps SET n = n + $added; $2"
  clashing ben sync; must on office sync
  gives office "SELECT row_key ->> 0 FROM trail_held" T1
}
tally="SELECT coalesce(max(n), 'gone') FROM traps"
story "UPDATE traps SET n = 0" ""; settle theirs; gives office "$tally" "$added"
story "UPDATE traps SET n = 0" "INSERT INTO notes VALUES ('wet')"
gives office "SELECT note FROM notes" wet; settle ours; gives office "$tally" 0
must on ben sync; gives ben "$tally" 0
story "DELETE FROM traps" "INSERT INTO notes VALUES ('wet')"
gives office "SELECT note FROM notes" wet; settle theirs; gives office "$tally" "$added"
story "UPDATE traps SET n = 0" "INSERT INTO notes VALUES ('wet')"
must on office review --reject "$(waiting)" -m No; must on office sync; must on ben sync
gives ben "$tally" 0; gives ben "SELECT note FROM notes" wet
