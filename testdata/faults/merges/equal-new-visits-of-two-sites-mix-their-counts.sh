#!/usr/bin/env bash
# Ana deletes the weir. Later she adds the ford as site 1, and counts mayflies on her first visit there. Ben counts midges
# on his first visit to the weir. After any answer, each count that is left is at the site where it was made.
. "$(dirname "$0")/../lib.sh"
for side in ours theirs; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
    CREATE TABLE visits (site INTEGER REFERENCES sites (id) ON DELETE CASCADE, visit INTEGER, PRIMARY KEY (site, visit));
    CREATE TABLE counts (site INTEGER, visit INTEGER, species TEXT, n COUNTER, PRIMARY KEY (site, visit, species),
      FOREIGN KEY (site, visit) REFERENCES visits (site, visit) ON DELETE CASCADE);
    INSERT INTO sites VALUES (1, 'weir')" ana ben
  edit ana "DELETE FROM sites"
  send ana "INSERT INTO sites VALUES (1, 'ford'); INSERT INTO visits VALUES (1, 1); INSERT INTO counts VALUES (1, 1, 'mayfly', 5)"
  edit ben "INSERT INTO visits VALUES (1, $(pick 1 2)); INSERT INTO counts VALUES (1, $(pick 1 2), 'midge', 3)"
  clashing ben sync
  must on office sync; clashing office review; must on office resolve --$side
  gives office "SELECT name, species FROM counts JOIN sites ON site = id" ford,mayfly weir,midge
done
