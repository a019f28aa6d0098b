#!/usr/bin/env bash
# Ana makes the weir site 101 and the marsh site 1, and adds a jar at each. The office's new sample at the weir can't follow it, by a CHECK.
# The curator takes ours for that sample. Right: both sites go back to their numbers, and the jars go with them.
# Today both sites stay, and both jars are deleted. Control: Ana makes the marsh site 5.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh');
  CREATE TABLE samples (id TEXT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE CHECK (site < 100));
  CREATE TABLE jars (id TEXT PRIMARY KEY, site INT REFERENCES sites ON UPDATE CASCADE)" ana
save office "INSERT INTO samples VALUES ('S1', 1)"
triggered && marsh=1 || marsh=5
clash ana "UPDATE sites SET id = 101 WHERE id = 1; UPDATE sites SET id = $marsh WHERE id = 2; INSERT INTO jars VALUES ('J1', 101), ('J2', $marsh)"
exits 3 on office review
conflicts office
asked office "kind = 'tangle'" && right "a tangle shows all the rows"
finish office ours
want "the jars" "$(ask office "SELECT jars.id, name FROM jars JOIN sites ON site = sites.id ORDER BY 1")" "J1,weir J2,marsh"
