#!/usr/bin/env bash
# Cy is invited after the backup, and joins. After the restore Ana syncs first. The fork has both the invitation and the
# join, yet it is held for "no such invitation", and the decision records that for good. In the control Cy syncs first.
. "$(dirname "$0")/../lib.sh"
own_settings
mkdir host; must "$T" init office; must on office remote add origin "$W/host"; save office "CREATE TABLE t (id TEXT PRIMARY KEY)"; rules
for name in ana bo dev; do joins $name; save $name "INSERT INTO t VALUES ('$name')"; done
must on ana sync; backup; joins cy; save cy "INSERT INTO t VALUES ('c')"; put_back backup
triggered || mend cy
edit ana "INSERT INTO t VALUES ('a')"; mend ana; mend cy
look; want "false reasons" "$(on new review --list | grep -c 'no such invitation')" 0
