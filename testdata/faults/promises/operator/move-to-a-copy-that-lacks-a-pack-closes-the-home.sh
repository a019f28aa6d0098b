#!/usr/bin/env bash
# X53. The office moves the home to a copy of its files, which was cut short and lacks a pack.
# Right: the move is refused, or a new clone of the new home has every row. CONTROL=1: the copy is whole.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER)"
save office "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 50000) INSERT INTO counts SELECT i, random() FROM s"
cp -a host copy; ! triggered || must rm copy/packs/*
must on office remote add new "$W/copy"
run on office remote home new; ((code == 0)) || right "the move is refused"
run "$T" clone "$W/copy" fresh; ((code == 0)) || wrong "the old home is closed, and the new one lacks saved rows"
want "the rows" "$(ask fresh 'SELECT count(*) FROM counts')" 50000
