#!/usr/bin/env bash
# O65, P86. A stick is a copy of the home's files. Ben clones it in camp and tries to sync a row with it. In town he points origin at the home, which is sound, and which
# his laptop has under another path. Right: the stick stays as `carrier`, and his sync lands. Control: the stick was filled by a sync.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)"
if triggered; then must cp -r host stick; else must on office remote add stick "$W/stick"; must on office sync stick; fi
must "$T" clone "$W/stick" ben; edit ben "INSERT INTO t VALUES (1)"; runs ben sync
must ln -s host share; does ben remote set origin "$W/share"
does ben sync
want "Ben's remotes" "$(on ben remote | cut -f1 | paste -sd' ')" "carrier origin"
look; want "the rows at home" "$(ask new "SELECT id FROM t")" 1
