#!/usr/bin/env bash
# R105. Ben deletes the weir, and its samples go by cascade. Ana has edited the weir, so all of that waits. The office keeps the weir with `ours`.
# Right: the samples stay too, or the review names them. Control: the office rejects Ben's work.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE samples (id TEXT PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE); INSERT INTO samples VALUES ('S1', 1), ('S2', 1)" ana ben
save ana "UPDATE sites SET name = 'upper weir'"
clash ben "DELETE FROM sites"
step office sync
given "the samples on main" "$(ask office "SELECT id FROM samples")" "S1 S2"
if triggered; then
  exits 3 on office review; heard="$said $(conflicts office)"
  must on office resolve --ours --table sites; heard+=$said
  if asked office; then right "the review asks on"; fi
else
  must on office review --reject "$(branches office)" -m "The weir stays"
fi
step office sync -m review
echo "$heard"
given "the sites" "$(ask office "SELECT name FROM sites")" "upper weir"
if grep -q samples <<<"$heard"; then right "the review names the samples"; fi
want "the samples" "$(ask office "SELECT id FROM samples")" "S1 S2"
