#!/usr/bin/env bash
# Ben's saved work waits whole, since he cloned with no invitation, and his laptop is gone. The office moves the home. The new home is later emptied,
# and the office, which has fetched his review branch, recovers it. Expected: his row still waits. CONTROL=1: the home is not moved.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; rules; joins ana; save ana "INSERT INTO t VALUES (1, 'ana')"
must "$T" clone "$W/host" ben; clash ben "INSERT INTO t VALUES (2, 'ben')"; rm -rf ben; must on office sync
name=origin home=$W/host
if triggered; then name=second home=$W/second; must on office remote add second "$home"; must on office sync second; must on office remote home second; fi
must on office sync $name
look "$home"; [ "$(anywhere "SELECT id FROM t WHERE id = 2")" = 2 ] || broke "his row doesn't wait"
rm -rf "$home"; mkdir "$home"
for _ in 1 2; do does office remote recover $name; does office sync $name; done
look "$home"; want "Ben's row" "$(anywhere "SELECT id FROM t WHERE id = 2")" 2
