#!/usr/bin/env bash
# R38, P33. Ben's edit of site 1 is held. Mal has it from the stick, and adds a sample there. The sample lands, and nothing of hers waits.
# Right: her sync exits 0. Control: her sample is at site 2.
. "$(dirname "$0")/lib.sh"
survey ben mal
work carla "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites)"
must ben sync; must mal sync; stick ben mal
work carla "UPDATE sites SET name = 'old weir' WHERE id = 1"
commit ben "UPDATE sites SET name = 'new weir' WHERE id = 1"; must ben sync stick; must mal sync stick; held ben sync
site=1; trigger || site=2
commit mal "INSERT INTO samples VALUES (1, $site)"; does mal sync
look; given "samples on main" "$(ask fresh "SELECT count(*) FROM samples")" 1
want "her exit code" $code 0
