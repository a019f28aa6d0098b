#!/usr/bin/env bash
# Ana deletes the weir, and its empty tally goes with it. She adds the ford as site 1, with an empty tally of its own.
# Ben counts 3 midges at the weir. That must clash, and never become the ford's count.
. "$(dirname "$0")/../lib.sh"
for first in ana ben; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE counts (site INTEGER REFERENCES sites (id) ON DELETE CASCADE, species TEXT, n COUNTER, PRIMARY KEY (site, species));
    INSERT INTO sites VALUES (1, 'weir'); INSERT INTO counts VALUES (1, 'midge', 0)" ana ben
  edit ana "DELETE FROM sites WHERE id = 1; INSERT INTO sites VALUES (1, 'ford'); INSERT INTO counts VALUES (1, 'midge', $(pick 0 1))"
  edit ben "UPDATE counts SET n = n + 3 WHERE site = 1"
  must on $first sync
  has_to_wait "$([ $first = ana ] && echo ben || echo ana)" "SELECT name, n FROM counts JOIN sites ON site = id"
done
