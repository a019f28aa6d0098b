#!/usr/bin/env bash
# Ben's week is on the branch north, on the stick. Ana joined from the stick, has synced with it, and has made no commit.
# The home is emptied and recovered, and her sync is the first to arrive. Right: north is at home. Today it is not, and she forgets it. Control: the office syncs first.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" ben
must on office remote add stick "$W/stick"; must on office sync stick
must on ben remote add stick "$W/stick"; must on ben switch -c north; save ben "INSERT INTO t VALUES (1)" stick
must "$T" clone "$W/stick" ana; must on ana sync; must on ana remote add home "$W/host"

rm -rf host; mkdir host; must on office remote recover
triggered || must on office sync
runs ana sync home; quiet office sync; runs ana sync home; on ana status; quiet office sync
want "the rows of north at home" "$(on office sql --at origin/north --format csv "SELECT id FROM t" 2>/dev/null | tail -1 | tr -d '\r')" 1
