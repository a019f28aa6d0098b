#!/usr/bin/env bash
# Ana joined in camp, from the stick, and has never reached the home. The home is emptied, and her sync is the first to arrive at its address.
# Right: the office can recover the home, and sync. Today Ana makes it a carrier, and every other laptop is refused. Control: she comes later.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)"
must on office invite "$W/ana.invitation" --name "ana <ana@example.org>" --no-key
must on office remote add stick "$W/stick"; must on office sync stick
XDG_CONFIG_HOME=$W/settings/ana must "$T" join ana.invitation ana --from "$W/stick"
edit ana "INSERT INTO t VALUES (1)"; must on ana remote add home "$W/host"

rm -rf host; mkdir host
triggered && runs ana sync home
runs office sync; runs office remote recover; does office sync
does ana sync home; does office sync
want "the office's rows" "$(ask office "SELECT id FROM t")" 1
