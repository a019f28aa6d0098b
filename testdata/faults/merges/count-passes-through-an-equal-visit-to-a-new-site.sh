#!/usr/bin/env bash
# Ana deletes the weir with its first visit, and adds the ford as site 1, with a first visit of its own. Ben counts midges
# on the first visit to the weir. That must clash, and never become the ford's count.
. "$(dirname "$0")/../lib.sh"
for first in ana ben; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE visits (site INTEGER REFERENCES sites (id) ON DELETE CASCADE, visit INTEGER, PRIMARY KEY (site, visit));
    CREATE TABLE counts (site INTEGER, visit INTEGER, species TEXT, n COUNTER, PRIMARY KEY (site, visit, species),
      FOREIGN KEY (site, visit) REFERENCES visits (site, visit) ON DELETE CASCADE);
    INSERT INTO sites VALUES (1, 'weir'); INSERT INTO visits VALUES (1, 1)" ana ben
  edit ana "DELETE FROM sites; INSERT INTO sites VALUES (1, 'ford'); INSERT INTO visits VALUES (1, $(pick 1 2))"
  edit ben "INSERT INTO counts VALUES (1, 1, 'midge', 3)"
  must on $first sync
  has_to_wait "$([ $first = ana ] && echo ben || echo ana)" "SELECT name, n FROM sites LEFT JOIN counts ON site = id"
done
