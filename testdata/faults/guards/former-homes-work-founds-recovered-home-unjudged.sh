#!/usr/bin/env bash
# The home moves. Mal goes on syncing with the old host, as 0.4.0 ($OLD4) let her, and saves a row of a locked table there. The new home loses its
# manifest, and the office recovers it. Mal then takes the new address, and hers is the first sync.
# Right: her row waits. Control: the office syncs first.
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T T=${OLD4:?give a build of 7b87ae2c}
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (name TEXT PRIMARY KEY)"
rules; must on office rule locked species; must on office sync -m Lock; joins mal
must on office remote add new "$W/new"; must on office sync new; must on office remote home new
save mal "INSERT INTO species VALUES ('yeti')"

T=$new; rm new/manifest; must on office remote recover new
triggered || must on office sync new
must on mal remote set origin "$W/new"
runs mal sync; does office sync new
want "rows in the locked table" "$(ask office "SELECT count(*) FROM species")" 0
