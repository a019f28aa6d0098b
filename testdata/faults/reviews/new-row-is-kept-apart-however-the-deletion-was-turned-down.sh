#!/usr/bin/env bash
# R89, P45. Ben's deletion of the weir waits, by itself or with all his sync. It is rejected, answered with ours, or goes on waiting.
# Cy had it from the stick, and gives the weir's key to the spring, with a sample.
# Right: ours doesn't leave the spring's sample at the weir. If Cy only reverts the deletion, there is no tangle. Control: the spring gets a key of its own.
. "$(dirname "$0")/../lib.sh"
triggered && key=1 || key=3
# story HOLD DECISION: all up to Cy's turn.
story() {
  cd "$(mktemp -d -p "$W")" || exit 2
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites)" ben cy
  set_rules hold "$1"; stick ben cy
  save office "UPDATE sites SET note = 'dry' WHERE id = 1"
  edit ben "DELETE FROM sites WHERE id = 1"; deletion=$(tip ben)
  step ben sync stick; step cy sync stick; exits 3 on ben sync
  case $2 in
    reject) must on office review --reject "$(branches office)" -m no; must on office sync ;;
    ours) exits 3 on office review; finish office ours >/dev/null; must on office sync -m no ;;
  esac
}
for hold in rows backlog; do
  for decision in reject ours none; do
    story $hold $decision
    edit cy "INSERT INTO sites VALUES ($key, 'spring', NULL); INSERT INTO samples VALUES ('S1', $key)"; step cy sync
    step office sync; step office review; finish office ours >/dev/null
    want "$hold, $decision: samples at the weir" "$(ask office "SELECT count(*) FROM samples JOIN sites ON site = id WHERE name = 'weir'")" 0
  done
  story $hold reject
  must on cy revert "$deletion"; step cy sync -m back
  step office sync; step office review
  want "$hold, a revert: tangles" "$(ask office "SELECT count(*) FROM trail_conflicts WHERE kind = 'tangle'")" 0
done
