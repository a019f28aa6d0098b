#!/usr/bin/env bash
# R90, P45, P62. Ben adds the spring as site 2. All of his sync waits for another clash, by the rule `hold backlog`.
# The office rejects it, and then enters the weir as site 2. Ben hasn't heard, and corrects the spring or gives it
# a sample. Right: the weir gets neither. Control: the office enters the weir before it rejects his branch.
. "$(dirname "$0")/../lib.sh"
story() {
  cd "$(mktemp -d -p "$W")" || exit 2
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'ford', NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites)" ben
  set_rules hold backlog
  local weir="INSERT INTO sites VALUES (2, 'weir', NULL)"
  save office "UPDATE sites SET note = 'dry'"
  clash ben "UPDATE sites SET note = 'wet'; INSERT INTO sites VALUES (2, 'spring', NULL)"
  edit ben "$1"
  step office sync
  triggered || save office "$weir"
  must on office review --reject "$(branches office)" -m no; must on office sync
  if triggered; then save office "$weir"; fi
  does ben sync; step office sync
  got=$(ask office "SELECT name, note, (SELECT count(*) FROM samples WHERE site = id) FROM sites WHERE id = 2")
  [ "$got" = "weir,,0" ] || { echo "site 2 is '$got', after: $*"; failed=1; }
}
failed=
story "UPDATE sites SET note = 'bubbling' WHERE name = 'spring'"
story "INSERT INTO samples SELECT 'S1', id FROM sites WHERE name = 'spring'"
[ -z "$failed" ] || wrong "the spring's work is at the weir"
right "the weir is as the office entered it"
