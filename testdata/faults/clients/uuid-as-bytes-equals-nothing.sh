#!/usr/bin/env bash
# A UUID column takes 16 bytes, as a Go program passes them, and "equals any spelling of its value" (sql.md).
# Right: the same bytes find the row, or are refused. CONTROL=1 spells them as text.
. "$(dirname "$0")/../lib.sh"
id=$(pick x "")"'12345678123412341234123456789abc'"
alone "CREATE TABLE t (id UUID PRIMARY KEY, n INTEGER); INSERT INTO t VALUES ($id, 1)"
run on office sql "UPDATE t SET n = 2 WHERE id = $id"
refused "blob|bytes" && exit 0
want "the count" "$(ask office "SELECT n FROM t")" 2
