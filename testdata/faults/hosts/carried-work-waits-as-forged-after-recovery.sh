#!/usr/bin/env bash
# Cy and then Dev are invited, and their work lands. Ana fetches it, and syncs a row of her own with the stick. The manifest is overwritten, and the office recovers the host.
# Ben, who knows of that work only from the stick, syncs there before the office does. Expected: nothing of it waits. CONTROL=1: the office syncs first.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules; joins ana; joins ben
save ana "INSERT INTO t VALUES (1, 'ana')"; save ben "INSERT INTO t VALUES (2, 'ben')"
for n in ana ben; do must on $n remote add stick "$W/stick"; must on $n sync; must on $n sync stick; done
joins cy; save cy "INSERT INTO t VALUES (3, 'cy')"; must on office sync
joins dev; save dev "INSERT INTO t VALUES (4, 'dev')"; must on office sync; must on ana sync
save ana "INSERT INTO t VALUES (5, 'ana')" stick; must on ben sync stick
echo hello >host/manifest; does office remote recover
triggered || does office sync
does ben sync; grep -q 'rule names' "$W/said" && wrong "work that had landed waits as forged"
exit 0
