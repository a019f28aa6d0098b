#!/usr/bin/env bash
# The home's files are copied to a stick. The office then locks a table or, with CASE=revoke, revokes Mal. The stick is emptied, and Ana recovers it.
# Mal is the first to sync with it and push there. Ana syncs with the stick, and then with the home.
# Right: Mal's row stays off main. Control: Ana syncs with the recovered stick before Mal does.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (name TEXT PRIMARY KEY)"; rules
joins mal; joins ana; save mal "INSERT INTO t VALUES (1)"; save ana "INSERT INTO t VALUES (2)"; must on mal sync; must on office sync
cp -r host stick
for n in mal ana; do must on $n remote add stick "$W/stick"; done
must on ana sync stick
if [ "${CASE:-}" = revoke ]; then must on office members revoke mal@example.org; else must on office rule locked species; must on office sync -m Lock; fi

rm -r stick; mkdir stick; must on ana remote recover stick
triggered || runs ana sync stick
edit mal "INSERT INTO species VALUES ('yeti')"
runs mal sync stick; runs mal push stick
edit ana "INSERT INTO t VALUES (3)"; runs ana sync stick
does ana sync; does office sync
want "Mal's rows on main" "$(ask office "SELECT count(*) FROM species")" 0
