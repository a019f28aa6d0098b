#!/usr/bin/env bash
# The office moves the home. Ana has synced with the old host since, and has no remote for the new one, where a pack is damaged.
# Expected: her `verify --remote` finds that, or says that it checked a carrier. CONTROL=1: she has run `remote set`.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY, note TEXT)"
cloned ana
must on office remote add new "$W/second"; must on office sync new; must on office remote home new
must on office sql "INSERT INTO counts VALUES (1, hex(randomblob(30000)))"; must on office sync new -m work
[[ $(on ana sync 2>&1) == *"has moved"* ]] || { echo "set-up broke: her sync doesn't tell of the move"; exit 2; }
control && must on ana remote set origin "$W/second"
flip "$(ls -S second/packs/*-* | head -1)" 20000
heard=$(on ana verify --remote 2>&1); code=$?; echo "$heard"
((code == 1)) || grep -qi 'carrier\|home' <<<"$heard" || { echo "it says ok, and the home is damaged"; exit 1; }
