#!/usr/bin/env bash
# A copy of a laptop's folder, made to try something out, must leave alone a linked file that lies outside it.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO t VALUES (1, 1), (2, 2)" ana
quiet ana link "$W/t.sqlite" || exit 2
lite t.sqlite "UPDATE t SET n = 6 WHERE id = 1"
cp -a ana trial
quiet trial sql "DELETE FROM t WHERE id = 2"
on trial commit -m Trial
rm -r trial
on ana sync
want "the original" "$(ask ana "SELECT n FROM t")" "6 2"

mv ana moved
lite t.sqlite "UPDATE t SET n = 7 WHERE id = 2"
on moved link "$W/t.sqlite"
on moved sync
want "after a move" "$(ask moved "SELECT n FROM t")" "6 7"
