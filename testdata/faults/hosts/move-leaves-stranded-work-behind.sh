#!/usr/bin/env bash
# Ana's pack is lost on the host. Ben's saved work builds on it, and his laptop is gone. The office recovers the host, and then moves the home off that disk.
# Ana syncs, and the office recovers again, as it was told to. Expected: the move is refused, or Ben's row is rescued. CONTROL=1: the home is not moved.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana ben
spoiling save ana "INSERT INTO t VALUES (1, $BIG)"; must on ben sync; save ben "INSERT INTO t VALUES (2, $BIG)"; rm -rf ben
rm $packs; does office remote recover; does office sync
name=origin home=$W/host
if triggered; then
  must on office remote add second "$W/second"; must on office sync second
  refuses 'lost|recover|rescue' office remote home second || { name=second home=$W/second; must on ana remote set origin "$home"; }
fi
does ana sync; does office sync $name; does office remote recover $name; does office sync $name
look "$home"; want "Ben's row" "$(anywhere "SELECT id FROM t WHERE id = 2")" 2
