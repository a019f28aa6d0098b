#!/usr/bin/env bash
# A73. Bob renumbers the samples with a query, and later deletes their site. Ann edits the site and a sample, and the curator keeps her side.
# Right: each sample is there once, whoever synced first. Control: Bob only deletes the site.
. "$(dirname "$0")/../../lib.sh"
own_settings
for side in ours theirs; do
  mkdir "$W/$side"; cd "$W/$side" || broke "no folder"
  start "CREATE TABLE sites (code TEXT PRIMARY KEY, note TEXT); INSERT INTO sites VALUES ('weir', NULL);
    CREATE TABLE samples (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE, species TEXT, n COUNTER);
    INSERT INTO samples VALUES (1, 'weir', 'mayfly', 10), (2, 'weir', 'midge', 7)" ann bob
  edit ann "UPDATE sites SET note = 'deep'; UPDATE samples SET n = n + 1 WHERE id = 1"
  if triggered; then edit bob "INSERT INTO samples SELECT id + 100, site, species, n FROM samples; DELETE FROM samples WHERE id < 100"; fi
  edit bob "DELETE FROM sites"
  if [ $side = ours ]; then hears ann; exits 3 on bob sync; else hears bob; exits 3 on ann sync; fi
  answers $side
  want "the samples after $side" "$(ask office "SELECT species, n FROM samples ORDER BY 1, 2")" "mayfly,11 midge,7"
done
