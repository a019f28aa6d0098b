#!/usr/bin/env bash
# R38, P33. Ben's edit of site 1 is held. Mal has it from the stick, and adds a sample there. The sample lands, and nothing of hers waits.
# Right: her sync exits 0. Control: her sample is at site 2.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ben mal
save carla "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites)"
must on ben sync; must on mal sync; stick ben mal
save carla "UPDATE sites SET name = 'old weir' WHERE id = 1"
edit ben "UPDATE sites SET name = 'new weir' WHERE id = 1"; must on ben sync stick; must on mal sync stick; exits 3 on ben sync
site=1; triggered || site=2
edit mal "INSERT INTO samples VALUES (1, $site)"; does mal sync
look_fresh; given "samples on main" "$(ask fresh "SELECT count(*) FROM samples")" 1
want "her exit code" $code 0
