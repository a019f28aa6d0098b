#!/usr/bin/env bash
# Ana and Ben add the same sites, and he pulls hers. The office then adds a column of UUIDs, before it hears of his.
# Each site must keep the UUID that the office gave it, whoever syncs first.
. "$(dirname "$0")/../lib.sh"
for order in "office ben" "ben office"; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT)" ana ben
  for id in $(seq 12); do edit ana "INSERT INTO sites VALUES ($id, 'site $id')"; edit ben "INSERT INTO sites VALUES ($id, 'site $id')"; done
  must on ana sync
  must on ben pull
  must on office sync
  edit office "ALTER TABLE sites ADD COLUMN u UUID DEFAULT (uuid())"
  given=$(ask office "SELECT * FROM sites")
  for name in $order office; do must on "$name" sync; done
  gives office "SELECT * FROM sites" "$given"
done
