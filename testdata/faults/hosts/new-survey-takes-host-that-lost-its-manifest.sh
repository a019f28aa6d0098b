#!/usr/bin/env bash
# H69. Ben saves a row, his laptop is lost, and the host loses its manifest. Somebody starts a new survey there, and cleans up.
# Right: the new survey is refused, and a recovery finds Ben's row. Control: no new survey comes.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ben
save ben "INSERT INTO t VALUES (1, $BIG)"
rm -rf ben host/manifest
if triggered; then
  must "$T" init other; must on other remote add origin "$W/host"; edit other "CREATE TABLE u (id INTEGER PRIMARY KEY)"
  refuses 'no manifest' other sync || runs other gc --remote --grace 0s
fi
does office remote recover; does office sync
look; want "Ben's row" "$(anywhere "SELECT id FROM t")" 1
