#!/usr/bin/env bash
# A view never ends, so an import can't see what it shows. A file has just that view's headings. Right: a refusal.
# The control's file has other headings, and goes in.
. "$(dirname "$0")/lib.sh"
alone "CREATE TABLE sites (id INTEGER PRIMARY KEY, depth REAL, note TEXT); INSERT INTO sites VALUES (1, 1.26, 'dry');
  CREATE VIEW endless AS WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)
    SELECT id, depth * 100 AS depth, note FROM sites, n ORDER BY i DESC"
printf '%s\n' "$(pick id,depth,note id,note)" "$(pick 1,126,flooded 1,flooded)" > mailed.csv
run timeout 60 "$T" -C office import sites mailed.csv --update
((code != 124)) || wrong "the import has not ended after 60 s"
want "the site" "$(ask office "SELECT * FROM sites")" "1,1.26,$(pick dry flooded)"
