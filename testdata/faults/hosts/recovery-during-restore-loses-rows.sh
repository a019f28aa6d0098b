#!/usr/bin/env bash
# A backup is being copied back in order of name, and has got as far as the manifest. Ben syncs, is told to recover the host, and does. The copy then ends, and
# he recovers again, syncs and cleans up. Only the backup has Ana's rows. Expected: they are on main or wait for review. CONTROL=1: Ben syncs after the copy has ended.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana ben
save ana "INSERT INTO t VALUES (0, $BIG)"; rm -rf ana
for i in $(seq 20); do save office "INSERT INTO t VALUES ($i, hex(randomblob(600)))"; done; rm -rf office
backup; rm -rf host; mkdir host; must cp -r backup/{home,manifest} host
triggered && { runs ben sync; grep -qE "$LOST" "$W/said" && { does ben remote recover; does ben sync; }; }
must cp -r backup/packs host
does ben remote recover; mend ben; runs ben verify --remote --repair; does ben gc --remote --grace 0s
look; want "Ana's row" "$(anywhere "SELECT id FROM t WHERE id = 0")" 0
