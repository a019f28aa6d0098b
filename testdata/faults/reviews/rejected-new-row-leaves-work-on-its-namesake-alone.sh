#!/usr/bin/env bash
# R83, P54. The office's weir and Ben's spring are both site 2, and Ben's is rejected. Cy has only ever had the weir.
# Right: her note and her sample there land. Control: the office has not yet rejected his branch.
. "$(dirname "$0")/../lib.sh"
for hold in backlog rows; do
  cd "$(mktemp -d -p "$W")" || exit 2
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites)" ben cy
  [ $hold = rows ] || set_rules hold backlog
  save office "INSERT INTO sites VALUES (2, 'weir', NULL)"; must on cy sync
  clash ben "INSERT INTO sites VALUES (2, 'spring', NULL)"
  step office sync
  if triggered; then must on office review --reject "$(branches office)" -m no; must on office sync; fi
  edit cy "UPDATE sites SET note = 'dry'; INSERT INTO samples VALUES ('S1', 2)"
  on cy sync || wrong "Cy's work waits"
  want "the sample's site" "$(ask cy "SELECT name, note FROM samples JOIN sites ON site = id")" weir,dry
done
