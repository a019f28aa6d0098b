#!/usr/bin/env bash
# A UUID equals its 16 bytes in a subquery's rows too, so NOT IN deletes only the other row. CONTROL=1 lists it as text.
. "$(dirname "$0")/../lib.sh"
id=$(pick "x'00112233445566778899aabbccddeeff'" "'00112233445566778899aabbccddeeff'")
alone "CREATE TABLE t (id UUID PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ($id, 1), (uuid(), 2);
  CREATE TABLE keep (id $(pick BLOB TEXT)); INSERT INTO keep VALUES ($id)"
bad=0
check() { (want "$1" "$(ask office "$1")" "$2") || bad=1; }
check "SELECT count(*) FROM t JOIN keep ON t.id = keep.id" 1
check "SELECT count(*) FROM t WHERE id IN (SELECT id FROM keep)" 1
check "SELECT count(*) FROM t JOIN keep USING (id)" 1
check "WITH wanted(k) AS (VALUES ($id)) SELECT count(*) FROM t JOIN wanted ON id = k" 1
must on office sql "DELETE FROM t WHERE id NOT IN (SELECT id FROM keep)"
check "SELECT count(*) FROM t" 1
exit $bad
