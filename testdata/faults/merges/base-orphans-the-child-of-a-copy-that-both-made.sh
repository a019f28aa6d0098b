#!/usr/bin/env bash
# Ana and Ben each renumber the sites by a query, and both make the weir site 2. The office takes the base.
# Expected: that ends the review, and the sample is at the weir. Control: Ben makes it site 5, and only the revert of Ana's gives the base.
. "$(dirname "$0")/../lib.sh"
columns="id INTEGER PRIMARY KEY, name TEXT"
renumber() {
  echo "PRAGMA foreign_keys = OFF; CREATE TABLE fresh ($columns); INSERT INTO fresh SELECT iif(id = 1, $1, $2), name FROM sites;
    DROP TABLE sites; ALTER TABLE fresh RENAME TO sites; UPDATE samples SET site = $1"
}
start "CREATE TABLE sites ($columns); CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites);
  INSERT INTO sites VALUES (1, 'weir'), (3, 'marsh'); INSERT INTO samples VALUES (1, 1)" ana ben
send ana "$(renumber 2 3)"
edit ben "$(renumber "$(pick 2 5)" 4)"
clashing ben sync; must on office sync; clashing office review
if ! triggered; then # the base would delete Ana's landed copies
  exits 1 on office resolve --base; reverts_as_told office "$said"
else
  must on office sql "UPDATE trail_conflicts SET take = 'base'"
fi
gives office "SELECT site, name, (SELECT count(*) FROM trail_conflicts) FROM samples JOIN sites ON site = sites.id" 1,weir,0
