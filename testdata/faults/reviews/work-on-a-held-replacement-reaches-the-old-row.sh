#!/usr/bin/env bash
# R71. Ben frees the weir's key and gives it to the spring in a later commit, in several ways. That waits, since the office has edited the weir.
# Mal has his work from the stick, and gives the spring a sample or a count. Right: neither is ever the weir's, whichever side is
# taken, and also if his whole sync has been rejected.
# Control: Mal works on the ford, and that lands.
. "$(dirname "$0")/../lib.sh"
sites="sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT, n COUNTER DEFAULT 0)"
ways=(
  "DELETE FROM sites WHERE id = 1|INSERT INTO sites VALUES (1, 'spring', NULL, 0)"
  "DELETE FROM sites WHERE id = 1|INSERT INTO sites VALUES (1, 'spring', NULL, 0)|UPDATE sites SET id = 5 WHERE id = 1"
  "DELETE FROM sites|INSERT INTO sites SELECT 1, 'spring', NULL, 0 UNION SELECT 2, 'ford', NULL, 0"
  "DROP TABLE sites; CREATE TABLE $sites|INSERT INTO sites VALUES (1, 'spring', NULL, 0), (2, 'ford', NULL, 0)"
)
triggered && site=spring || site=ford
at_weir() { ask office "SELECT n + (SELECT count(*) FROM samples WHERE site = id) FROM sites WHERE name = 'weir'"; }

story() {
  cd "$(mktemp -d -p "$W")" || exit 2
  start "CREATE TABLE $sites; INSERT INTO sites VALUES (1, 'weir', NULL, 0), (2, 'ford', NULL, 0);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON UPDATE CASCADE)" ben mal
  [ "$3" != reject ] || set_rules hold backlog
  stick ben mal
  save office "UPDATE sites SET note = 'dry' WHERE id = 1"
  IFS='|' read -ra commits <<<"$1"
  for sql in "${commits[@]}"; do edit ben "$sql"; done
  step ben sync stick; step mal sync stick; exits 3 on ben sync
  edit mal "$2"
  if [ "$3" = reject ]; then step office sync; must on office review --reject "$(branches office)" -m no; must on office sync; fi
  triggered || { must on mal sync; return; }
  does mal sync >/dev/null; step office sync
  [ "$(at_weir)" = 0 ] || wrong "the spring's work is at the weir on main, after: $*"
  step office review; finish office "${3/reject/theirs}" >/dev/null
  [[ $(at_weir) == ?(0) ]] || wrong "the review puts the spring's work at the weir, after: $*"
}
sample="INSERT INTO samples SELECT 'S1', id FROM sites WHERE name = '$site'"
story "${ways[0]}" "UPDATE sites SET n = n + 3 WHERE name = '$site'" ours
story "${ways[0]}" "$sample" reject
story "${ways[1]}" "$sample" theirs
if triggered; then
  story "${ways[2]}" "$sample" ours
  story "${ways[3]}" "$sample" ours
fi
right "nothing of the spring's is at the weir"
