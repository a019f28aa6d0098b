#!/usr/bin/env bash
# X60. The office names a copy that lacks a pack with --also, and then with --force, as the refusal of a plain move advises.
# Right: that is refused, or the sound home stays open, or a clone of the copy has every row. CONTROL=1: the copy is whole.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER)" ben
save office "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 50000) INSERT INTO counts SELECT i, random() FROM s"
cp -a host copy; ! triggered || must rm copy/packs/*
must on office remote add new "$W/copy"
run also office new; ((code == 0)) || right "the address is refused"
run on office remote home new --force; ((code == 0)) || right "the move is refused"
edit ben "INSERT INTO counts VALUES (0, 0)"; run on ben sync; ((code != 0)) || right "the sound home is open"
run "$T" clone "$W/copy" fresh; ((code == 0)) || wrong "the old home is closed, and the new one lacks saved rows"
want "the rows" "$(ask fresh 'SELECT count(*) FROM counts WHERE id > 0')" 50000
