#!/usr/bin/env bash
# P45, P62. The office adds the weir and Ben adds the spring, both as site 2. All of Ben's sync waits, by the rule `hold backlog`.
# The office rejects it. Ben hasn't heard, and corrects the spring or gives it a sample.
# Right: the weir gets neither. Control: the office has not yet rejected his branch.
. "$(dirname "$0")/../lib.sh"
story() {
  cd "$(mktemp -d -p "$W")" || exit 2
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'ford', NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites)" ben
  set_rules hold backlog
  save office "INSERT INTO sites VALUES (2, 'weir', NULL)"
  clash ben "INSERT INTO sites VALUES (2, 'spring', NULL)"
  edit ben "$1"
  step office sync
  if triggered; then must on office review --reject "$(branches office)" -m no; must on office sync; fi
  does ben sync; step office sync
  got=$(ask office "SELECT name, note, (SELECT count(*) FROM samples WHERE site = id) FROM sites WHERE id = 2")
  [ "$got" = "weir,,0" ] || { echo "site 2 is '$got', after: $*"; failed=1; }
}
failed=
story "UPDATE sites SET note = 'bubbling' WHERE name = 'spring'"
story "INSERT INTO samples SELECT 'S1', id FROM sites WHERE name = 'spring'"
[ -z "$failed" ] || wrong "the spring's work is at the weir"
right "the weir is as the office entered it"
