#!/usr/bin/env bash
# A26. Four branches clash on a site's name. The last two also note in a plot or a quadrat, whose keys the office has swapped. The curator settles those
# tangles, and then answers for the sites. Right: the plots stay settled. Control: the last two leave the site alone.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE plots (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
  CREATE TABLE quadrats (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO quadrats VALUES (1, 'east', ''), (2, 'west', '');
  INSERT INTO sites VALUES (1, ''); INSERT INTO plots VALUES (1, 'north', ''), (2, 'south', '')" ann bob cy di
save office "UPDATE sites SET name = 'office'; UPDATE plots SET id = -id; UPDATE plots SET id = 3 + id; UPDATE quadrats SET id = -id; UPDATE quadrats SET id = 3 + id"
for n in ann bob; do clash $n "UPDATE sites SET name = '$n'"; done
notes() { clash "$1" "$(pick "UPDATE sites SET name = '$1';" "") UPDATE $2 SET note = '$1' WHERE id = 1"; }
notes cy plots; notes di quadrats
open() { ask office "SELECT count(*) FROM trail_conflicts WHERE table_name = '$1'"; }
settles() { for _ in 1 2 3 4 5; do [ "$(open "$1")" = 0 ] || run on office resolve --theirs --table "$1"; done; given "conflict rows of $1" "$(open "$1")" 0; }
hears office; exits 3 on office review
settles plots; settles quadrats; settles sites
want "conflict rows of the plots and the quadrats" "$(open plots) $(open quadrats)" "0 0"
want "the notes" "$(ask office "SELECT name, note FROM plots UNION ALL SELECT name, note FROM quadrats")" 'north,cy south,"" east,di west,""'
