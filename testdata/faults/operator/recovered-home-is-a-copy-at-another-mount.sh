#!/usr/bin/env bash
# The home is restored from a backup that lacks nothing, and the office runs the recovery that the guide asks for. Ben's
# machine has that folder at another path, for which a rename stands in. Expected: he syncs with the home. CONTROL=1: no restore.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE t (id INTEGER PRIMARY KEY)"
cp -r host backup
control || { mv host lost; cp -r backup host; }
must on office remote recover
mv host share
must as ben clone "$W/share" ben; must also ben
must on ben sql "INSERT INTO t VALUES (2)"
want "whether Ben's sync was with the home" "$(field home "$(on ben sync -m work --json 2>/dev/null)")" True
