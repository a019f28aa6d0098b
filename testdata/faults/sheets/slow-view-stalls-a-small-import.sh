#!/usr/bin/env bash
# A survey has 40,000 colonies, and a view that ranks them by the gap to their nearest neighbour. The office imports a correction of one
# note, which it typed by hand. Right: that takes moments, as it doesn't read the view. The control has no view.
. "$(dirname "$0")/lib.sh"
alone "CREATE TABLE colonies (id INTEGER PRIMARY KEY, x REAL, note TEXT); INSERT INTO colonies SELECT value, value * 1.5, 'dry' FROM generate_series(1, 40000)"
control || must on office sql "CREATE VIEW loneliest AS
  SELECT *, (SELECT min(abs(o.x - c.x)) FROM colonies o WHERE o.id <> c.id) AS gap FROM colonies c ORDER BY gap DESC"
printf '%s\n' id,note 1,flooded > fix.csv
run timeout 20 "$T" -C office import colonies fix.csv --update
((code != 124)) || wrong "the import of one row has not ended after 20 s"
want "the note" "$(ask office "SELECT note FROM colonies WHERE id = 1")" flooded
