#!/usr/bin/env bash
# The home moves, and a file of the new one is damaged. Ana runs `remote set`, whose fetch fails.
# Right: exit 1 only if the address is as it was, and otherwise exit 8. Control: no damage.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana
work office "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 3000) INSERT INTO t SELECT i, hex(randomblob(24)) FROM s"
quiet office remote add new "$PWD/new"; quiet office sync new; quiet office remote home new || exit 2
[ -n "$CONTROL" ] || truncate -s -1 new/packs/*-* || exit 2
before=$(on ana remote)
on ana remote set origin "$PWD/new"; code=$?
echo "exit $code"
[ $code != 1 ] || want "the remotes after exit 1" "$(on ana remote)" "$before"
