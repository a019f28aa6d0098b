#!/usr/bin/env bash
# Ana joined in camp, from the stick, and has never reached the home. The stick has Ben's row in a locked table, and Cy's sync, which waits.
# The home is emptied, and the office runs `remote recover`. Ana's sync is the first to arrive after that.
# Right: the locked table stays empty, and Cy's work waits at home. Control: the office syncs first.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, ''); CREATE TABLE species (name TEXT PRIMARY KEY)"
rules; must on office rule locked species; must on office sync -m Lock
for n in ben cy; do joins $n; must on $n remote add stick "$W/stick"; done
must on office invite "$W/ana.invitation" --name "ana <ana@example.org>" --no-key
must on office remote add stick "$W/stick"; must on office sync stick
XDG_CONFIG_HOME=$W/settings/ana must "$T" join ana.invitation ana --from "$W/stick"
save ben "UPDATE t SET v = 'ben'; INSERT INTO species VALUES ('yeti')" stick
clash cy "UPDATE t SET v = 'cy'" stick
must on ana sync; must on ana remote add home "$W/host"

rm -rf host; mkdir host; must on office remote recover
triggered || must on office sync
runs ana sync home; quiet office sync; runs ana sync home; on ana status; quiet office sync
want "rows in the locked table, and Cy's values at home" "$(ask office "SELECT count(*) FROM species") $(ask office "SELECT count(*) FROM trail_held WHERE held LIKE '%\"v\":\"cy\"%'")" "0 1"
