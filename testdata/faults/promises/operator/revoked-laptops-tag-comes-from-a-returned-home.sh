#!/usr/bin/env bash
# T46. The home is down, so the office names a new one by force, and revokes Mal there. The old one returns, Mal pushes a tag to it,
# and the office syncs with both. Right: the new home lacks that tag. CONTROL=1: Mal pushes it to a stick.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)"; rules
joins mal; save mal "INSERT INTO t VALUES (1)"; must on office sync
mkdir usb moved; for n in office mal; do must on $n remote add stick "$W/usb"; must on $n sync stick; done
mv host down
must on office remote add new "$W/moved"; must on office sync new; must on office remote home new --force
must on office members revoke mal@example.org; must on office sync new
mv down host
must on mal tag final; must on mal push "$(pick origin stick)" final
must on office sync "$(pick origin stick)"; run on office sync new
must "$T" clone "$W/moved" fresh
want "the new home's tags" "$(on fresh tag | grep -c final)" 0
