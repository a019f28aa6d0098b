#!/usr/bin/env bash
# Mal has committed a row of a locked table. The home is emptied and recovered. She removes her remote, adds it again, and hers is the first sync.
# Right: her row is not on main. Control: she keeps her remote.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE species (name TEXT PRIMARY KEY)"
rules; must on office rule locked species; must on office sync -m Lock; joins mal
edit mal "INSERT INTO species VALUES ('yeti')"

rm -rf host; mkdir host; must on office remote recover
if triggered; then must on mal remote remove origin; must on mal remote add origin "$W/host"; fi
runs mal sync; does office sync
want "rows in the locked table" "$(ask office "SELECT count(*) FROM species")" 0
