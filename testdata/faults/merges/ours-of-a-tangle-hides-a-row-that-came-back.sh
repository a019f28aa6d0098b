#!/usr/bin/env bash
# Ann renumbers the sites by a rebuild. Cy's edit of a sample is held, and so is Bob's deletion of the mill.
# The office reviews both, and takes theirs for Cy's tangle, which brings the first mill back.
# Expected: Bob's tangle shows the mill as ours, since ours keeps it. The control takes ours for Cy's.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites (id) ON UPDATE CASCADE ON DELETE CASCADE, species TEXT);
  INSERT INTO sites VALUES (1, 'ford'), (2, 'mill'); INSERT INTO samples VALUES (1, 1, 'newt')" ann bob cy
on bob sql "INSERT INTO samples VALUES (7, 2, 'snail')"; on bob sync -m snail
on cy sql "UPDATE samples SET species = 'toad'"
on ann sync
on bob sql "DELETE FROM sites WHERE id = 2"
on ann sql "PRAGMA foreign_keys = OFF; CREATE TABLE fresh (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO fresh SELECT id + 1, name FROM sites;
  DROP TABLE sites; ALTER TABLE fresh RENAME TO sites; UPDATE samples SET site = site + 1; PRAGMA foreign_keys = ON"
on ann sync -m renumber; on cy sync -m toad; on bob sync -m delete
quiet office review
take=theirs; [ -z "${CONTROL:-}" ] || take=ours
on office sql "UPDATE trail_conflicts SET take = '$take' WHERE row_key = '[1]'"
shown=$(ask office "SELECT count(*) FROM trail_conflicts WHERE ours LIKE '%mill%'")
on office resolve --ours
want "mills after ours" "$(ask office "SELECT count(*) FROM sites WHERE name = 'mill'")" "$shown"
