#!/usr/bin/env bash
# Mal is revoked, has heard of it, and has committed a row in a locked table. The home is emptied, and the office runs `remote recover`.
# Mal pushes before anybody syncs. Right: her row is not on main. Today it is. Control: the office syncs first.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (name TEXT PRIMARY KEY)"
rules; must on office rule locked species; must on office sync -m Lock
joins mal; save mal "INSERT INTO t VALUES (1)"
must on office sync; must on office members revoke mal@example.org; must on mal sync
edit mal "INSERT INTO species VALUES ('yeti')"

rm -rf host; mkdir host; must on office remote recover
triggered || must on office sync
runs mal push; does office sync
want "rows in the locked table" "$(ask office "SELECT count(*) FROM species")" 0
