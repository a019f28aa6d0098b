#!/usr/bin/env bash
# Under 0.3.0 the home's files are copied to a stick, the office locks a table, and Mal pushes a row of it to the stick. Everybody upgrades.
# Ana syncs with the stick, and then with the home. Expected: Mal's row waits. It needs $UNFIXED. CONTROL=1: Mal syncs, and doesn't push.
. "$(dirname "$0")/../lib.sh"
own_settings
P=${UNFIXED:?give a build of 62ddca3f}
curated_survey "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (name TEXT PRIMARY KEY)"; cloned mal ana
cp -r host stick
for n in mal ana; do must on $n remote add stick "$W/stick"; done
must on office rule locked species; must on office sync -m lock
must on mal sql "INSERT INTO species VALUES ('yeti')"; must on mal commit -m yeti
if control; then must on mal sync stick; else must on mal push stick; fi
P=
must on office sync
must on ana sql "INSERT INTO t VALUES (1)"; on ana sync stick -m work
on ana sync; must on office sync
want "Mal's rows on main" "$(ask office "SELECT count(*) FROM species")" 0
want "Mal's rows that wait" "$(ask office "SELECT count(*) FROM trail_held WHERE table_name = 'species'")" 1
