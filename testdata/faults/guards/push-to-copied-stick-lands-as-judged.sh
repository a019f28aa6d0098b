#!/usr/bin/env bash
# The home's files are copied to a stick. The office then locks a table or, with CASE=revoke, revokes Mal. Mal pushes a row to the stick.
# Ana syncs her own work with the stick, as 0.4.0 ($OLD4) let them. She upgrades, and syncs with the home. Right: Mal's row waits. Control: Mal syncs, and doesn't push.
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T T=${OLD4:?give a build of 7b87ae2c}
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (name TEXT PRIMARY KEY)"; rules
joins mal; joins ana; save mal "INSERT INTO t VALUES (1)"; save ana "INSERT INTO t VALUES (2)"; must on mal sync; must on office sync
cp -r host stick
for n in mal ana; do must on $n remote add stick "$W/stick"; done
if [ "$CASE" = revoke ]; then must on office members revoke mal@example.org; else must on office rule locked species; must on office sync -m Lock; fi

edit mal "INSERT INTO species VALUES ('yeti')"
if triggered; then must on mal push stick; else must on mal sync stick; fi
save ana "INSERT INTO t VALUES (3)" stick
T=$new; must on office sync; does ana sync; does office sync
want "Mal's rows on main" "$(ask office "SELECT count(*) FROM species")" 0
