#!/usr/bin/env bash
# The curator writes a sample's note, and takes theirs for its site, which is gone. For the orphan she takes the base.
# Right: the sample is at site 1, with her note. Today that is refused, as if she had edited its site. Control: she writes no note.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh'), (3, 'ford');
  CREATE TABLE samples (id TEXT PRIMARY KEY, site INT REFERENCES sites, note TEXT); INSERT INTO samples VALUES ('S1', 1, NULL)" ana
save office "UPDATE samples SET site = 2; DELETE FROM sites WHERE id = 3"
clash ana "UPDATE samples SET site = 3"
exits 3 on office review
triggered && must on office sql "UPDATE samples SET note = 'checked'"
step office sql "UPDATE trail_conflicts SET take = 'theirs'"
does office resolve --base
want "its site" "$(ask office "SELECT site FROM samples")" 1
