#!/usr/bin/env bash
# O78. The home is backed up and restored at once, so nothing needs recovery. The office syncs. Ben then clones the same folder by another path.
# Expected: his sync says that this is the home. CONTROL=1: the home is not restored.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE t (id INTEGER PRIMARY KEY)"
cp -a host backup
control || { mv host lost; cp -a backup host; }
send office "INSERT INTO t VALUES (1)"
ln -s host share
must as ben clone "$W/share" ben
must on ben sql "INSERT INTO t VALUES (2)"
heard=$(on ben sync -m work --json 2>/dev/null) || exit 2
want "whether Ben's sync was with the home" "$(field home "$heard")" True
