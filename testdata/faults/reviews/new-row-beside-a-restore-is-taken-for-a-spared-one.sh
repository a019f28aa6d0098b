#!/usr/bin/env bash
# R101, P45. Ben's deletion of the weir is rejected. Cy had it from the stick, and gives the key to the spring, with a sample. In that commit he also restores another table.
# Right: ours doesn't leave the spring's sample at the weir. Control: he commits the restore by itself.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites); CREATE TABLE gear (name TEXT PRIMARY KEY)" ben cy
stick ben cy
save office "UPDATE sites SET note = 'dry' WHERE id = 1"
edit ben "DELETE FROM sites WHERE id = 1"
step ben sync stick; step cy sync stick; exits 3 on ben sync
must on office review --reject "$(branches office)" -m no; must on office sync
earlier=$(tip cy); edit cy "INSERT INTO gear VALUES ('net')"
must on cy restore --from "$earlier" gear
triggered || must on cy commit -m restored
edit cy "INSERT INTO sites VALUES (1, 'spring', NULL); INSERT INTO samples VALUES ('S1', 1)"; step cy sync
step office sync; step office review; finish office ours >/dev/null
want "samples at the weir" "$(ask office "SELECT count(*) FROM samples JOIN sites ON site = id WHERE name = 'weir'")" 0
