#!/usr/bin/env bash
# M31. The office rebuilds a table without a key in two statements: the sightings as they are, and then a blank row for each site's next year.
# Ben notes that the ford was flooded in 2026. Expected: the note is on the ford's row of 2026, or waits. Control: no second statement.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE visits (site TEXT, year INTEGER, note TEXT); INSERT INTO visits VALUES ('weir', 2026, NULL), ('ford', 2026, NULL)" ben
edit ben "UPDATE visits SET note = 'flooded' WHERE site = 'ford'"
send office "CREATE TABLE new (site TEXT NOT NULL, year INTEGER, note TEXT); INSERT INTO new SELECT * FROM visits;
  $(pick "INSERT INTO new SELECT site, year + 1, NULL FROM visits;" "") DROP TABLE visits; ALTER TABLE new RENAME TO visits"
lands_or_waits ben "SELECT site, year FROM visits WHERE note = 'flooded'" ford,2026
