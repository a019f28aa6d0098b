#!/usr/bin/env bash
# Cav7. With 0.3.0, the office deletes the weir and enters the ford under its key, in one commit. After the upgrade, Ben takes a sample
# at the weir. Right: it waits, and with his side it is at the weir. Control: the office only counts there, and his sample lands.
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T T=${UNFIXED:?give a build of 62ddca3f}
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO sites VALUES (1, 'weir', 0);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites)" ben
save office "$(pick "DELETE FROM sites WHERE id = 1; INSERT INTO sites VALUES (1, 'ford', 0)" "UPDATE sites SET n = n + 1")"
T=$new
edit ben "INSERT INTO samples VALUES ('S1', 1)"
run on ben sync; hears office
want "his sync's exit code" $code "$(pick 3 0)"
! triggered || answers theirs
want "the samples" "$(ask office "SELECT label, name FROM samples JOIN sites ON site = id")" S1,weir
