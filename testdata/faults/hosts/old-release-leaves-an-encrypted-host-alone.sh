#!/usr/bin/env bash
# Ana is still on 0.4.0 ($OLD4) when the home's folder comes to hold the encrypted survey. Expected: her sync and her recovery ask for an upgrade, and
# change nothing, since a recovery would write a plain log over the encrypted one.
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T T=${OLD4:?give a build of 7b87ae2c}
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'a')" ana
T=$new
must on office sync
must on office remote add second "$W/second" --encrypt
must on office sync second
must on office remote home second
must rm -r "$W/host"
must cp -r "$W/second" "$W/host"
T=$OLD4
want "refusals that ask for an upgrade" "$({ on ana sync; on ana remote recover; } 2>&1 | grep -c 'upgrade')" 2
want "files that differ" "$(diff -rq -x .work -x inbox "$W/second" "$W/host" | wc -l)" 0
