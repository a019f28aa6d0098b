#!/usr/bin/env bash
# A119. Ann and Bob import one sheet. Bob reverts his copy before he syncs, and counts a heron.
# Right: nothing is left to clash, and his heron lands. Control: he drops his copy with undo and restore.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE birds (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites, day DATE, species TEXT, n INTEGER)" ann bob
{ echo site,day,species,n; for i in $(seq 20); do echo "A,2026-05-04,sp$i,$i"; done; } >sheet.csv
enters() { must on "$1" import birds "$PWD/sheet.csv"; must on "$1" commit -m sheet; }
enters ann; hears ann
enters bob
if triggered; then must on bob revert HEAD; else must on bob undo; must on bob restore; fi
edit bob "UPDATE sites SET herons = herons + 1 WHERE code = 'A'"
run on bob sync
hears office
want "the herons" "$(ask office "SELECT herons FROM sites WHERE code = 'A'")" 11
