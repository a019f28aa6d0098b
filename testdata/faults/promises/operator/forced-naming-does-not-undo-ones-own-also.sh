#!/usr/bin/env bash
# X51. The office names a backup with --also by mistake, and takes that back with 'remote home origin --force'.
# Right: the backup takes no work. CONTROL=1: no --also.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE counts (id INTEGER PRIMARY KEY)" ben
cp -a host copy; must on office remote add backup "$W/copy"
! triggered || must also office backup
save ben "INSERT INTO counts VALUES (1)"
run on office remote home origin --force
edit office "INSERT INTO counts VALUES (2)"; run on office sync backup; ((code != 0)) || wrong "the backup still takes work"
