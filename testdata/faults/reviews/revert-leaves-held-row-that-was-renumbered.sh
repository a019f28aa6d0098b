#!/usr/bin/env bash
# R36. One commit of Ben's adds a site and 5 to a count. His next renumbers that site. A lock holds the site, and he reverts the first commit.
# Right: the site is withdrawn too, or the revert is refused or clashes. Today it exits 0 and undoes only the count, and the site
# lands when its branch is accepted. Control: he doesn't renumber it.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE traps (id TEXT PRIMARY KEY, n COUNTER);
  INSERT INTO traps VALUES ('T1', 10)" ben
set_rules curators office@example.org locked sites
edit ben "INSERT INTO sites VALUES (7, 'ford'); UPDATE traps SET n = n + 5"; commit=$(tip ben)
triggered && edit ben "UPDATE sites SET id = 8"
exits 3 on ben sync
cleanly_refused 'review|wait' ben revert $commit && right "the revert is refused"
asked ben && right "the revert clashes"
does ben sync; step office sync
want "the count, and the held sites" "$(ask office "SELECT n, (SELECT count(*) FROM trail_held WHERE table_name = 'sites') FROM traps")" 10,0
