#!/usr/bin/env bash
# M40. The office swaps two sites' numbers, and their counts follow. Ana, who hasn't heard, adds 2 at the weir and types 12 over the ford's 10.
# That lands. Ben, who has the swap, adds 3 at the ford. Expected: a clash, since her 12 may include his 3. Control: Ana has the swap.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE counts (site INTEGER REFERENCES sites ON UPDATE CASCADE, species TEXT, n COUNTER, PRIMARY KEY (site, species));
  INSERT INTO counts VALUES (1, 'heron', 10), (2, 'heron', 10)" ana ben
swap="UPDATE sites SET id = id + 10; UPDATE sites SET id = 13 - id"
at() { echo "WHERE site = (SELECT id FROM sites WHERE name = '$1')"; }
send office "$swap"; must on ben sync
[ "$CONTROL" != 1 ] || must on ana sync
send ana "UPDATE counts SET n = n + 2 $(at weir); UPDATE counts SET n = 12 $(at ford)"
edit ben "UPDATE counts SET n = n + 3 $(at ford)"
has_to_wait ben "SELECT n FROM counts $(at ford)"
