#!/usr/bin/env bash
# Ann renumbers the sites by a rebuild. Cy's edit of a sample is held, and so is Bob's deletion of the mill.
# The office reviews both, and wants theirs for Cy's tangle, which would bring the first mill back.
# Expected: it must review them one at a time, and both their changes then land. The control takes ours for Cy's.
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
if triggered; then
  exits 1 on office sql "UPDATE trail_conflicts SET take = 'theirs' WHERE row_key = '[1]'"
  grep -q 'review origin/review/cy.* by itself first' <<<"$said" || wrong "the refusal names no way on: $said"
  must on office merge --abort; exits 3 on office review "$(waiting | grep cy)"; exits 1 on office resolve --theirs
  reverts_as_told office "$said"; hears office
  must on office review "$(waiting | grep cy)"; must on office sync -m review
  want "the sites" "$(ask office "SELECT id, name FROM sites")" "1,ford 2,mill"
  settle theirs
  want "the sites and samples" "$(ask office "SELECT name, species FROM sites LEFT JOIN samples ON site = sites.id")" "ford,toad"
  exit
fi
on office sql "UPDATE trail_conflicts SET take = 'ours' WHERE row_key = '[1]'"
shown=$(ask office "SELECT count(*) FROM trail_conflicts WHERE ours LIKE '%mill%'")
on office resolve --ours
want "mills after ours" "$(ask office "SELECT count(*) FROM sites WHERE name = 'mill'")" "$shown"
