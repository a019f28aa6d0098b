#!/usr/bin/env bash
# R71, P45. Ben deletes the weir, which waits. Cy has that from the stick, and gives its key to the spring, which waits too.
# Mal has both from the stick, and adds a sample at the spring. The two branches are turned down, in one of several ways.
# Right: the sample is never the weir's. Control: Mal's sample is at the ford.
. "$(dirname "$0")/../lib.sh"
triggered && site=spring || site=ford
# turn_down HOW: the office does so with each branch that waits.
turn_down() {
  step office sync
  for branch in $(branches office); do
    if [ "$1" = reject ]; then must on office review --reject "$branch" -m no; else step office review "$branch"; finish office ours >/dev/null; fi
    must on office sync -m no
  done
}
# story WHY FIRST SECOND: why the work waits, and how it is turned down before Cy's sync and before Mal's.
story() {
  cd "$(mktemp -d -p "$W")" || exit 2
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites)" ben cy mal
  [ "$1" != locked ] || set_rules curators office@example.org locked sites
  [ "$1" != backlog ] || set_rules hold backlog
  stick ben cy mal
  [ "$1" = locked ] || save office "UPDATE sites SET note = 'dry' WHERE id = 1"
  edit ben "DELETE FROM sites WHERE id = 1"; step ben sync stick; step cy sync stick; exits 3 on ben sync
  [ "$2" = later ] || turn_down "$2"
  edit cy "INSERT INTO sites VALUES (1, 'spring', NULL)"; step cy sync stick; step mal sync stick; exits 3 on cy sync
  edit mal "INSERT INTO samples SELECT 'S1', id FROM sites WHERE name = '$site'"
  [ "$3" = later ] || turn_down "$3"
  does mal sync >/dev/null
  turn_down ours
  [ "$(ask office "SELECT count(*) FROM samples JOIN sites ON site = id WHERE name = 'weir'")" = 0 ] || wrong "the spring's sample is at the weir, after: $*"
}
story clash reject reject
story locked later ours
story backlog ours reject
right "the sample is not the weir's"
