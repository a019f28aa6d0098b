#!/usr/bin/env bash
# B19. Ana adds a sample with a count of 5, and later deletes its site. Ben's edit of the site waits, and the office keeps the site, by SQL.
# Right: the sample comes back, with no further question. CONTROL=1: its count is an INTEGER.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'wier');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE, n $(pick COUNTER INTEGER))" ana ben
save ana "INSERT INTO samples VALUES (1, 1, 5)"; save ana "DELETE FROM sites"
clash ben "UPDATE sites SET name = 'weir'"
exits 3 on office review; must on office sql "UPDATE trail_conflicts SET take = 'theirs'"
run on office conflicts
left=$(ask office "SELECT count(*) FROM trail_conflicts"); ((left == 0)) || run on office resolve --add
want "the sample's count, and the further conflict rows" "$(ask office "SELECT n FROM samples") $left" "5 0"
