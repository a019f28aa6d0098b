#!/usr/bin/env bash
# Ben's sync of main is saved, and his laptop is lost. The manifest is overwritten, and a recovery leaves his commit waiting as rescued. Ana tries it on a branch
# of her own, syncs that, and later deletes it. Nobody reviews anything. Expected: his row is on main, or still waits. CONTROL=1: she doesn't merge it.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, $BIG)" ana ben
rules; must on ben sync; save ben "INSERT INTO t VALUES (2, $BIG)"; rm -rf ben
echo hello >host/manifest
does office remote recover; does office sync; rescued=$(waiting) || rescued=main
must on ana sync; must on ana switch -c trial; triggered && must on ana merge "origin/$rescued"
save ana "INSERT INTO t VALUES (3, 'trial')"; must on ana switch main; runs ana push --delete origin trial
does office sync; runs office review --list
look; want "Ben's row" "$(anywhere "SELECT id FROM t WHERE id = 2")" 2
