#!/usr/bin/env bash
# P87; cleanup.md, A lost log. Ben's small sync is only in the manifest, and Ana's pack builds on it. The manifest is deleted, and the office, which has neither, recovers twice.
# Right: no pack is called damaged, and no line has a blank for its branch. Control: the office had synced.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; cloned ana ben
send ben "INSERT INTO t VALUES (1, '')"; must on ana sync; send ana "INSERT INTO t VALUES (2, hex(randomblob(9000)))"
control && must on office sync
rm host/manifest
{ on office remote recover && on office remote recover; } >heard || exit 2; cat heard
want "lines that blame a pack, or name no branch" "$(grep -cE 'damaged pack|saved on  in' said)" 0
