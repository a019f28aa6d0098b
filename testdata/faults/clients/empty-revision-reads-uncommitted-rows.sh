#!/usr/bin/env bash
# A script runs export --at "$TAG", and TAG is empty. Expected: an error, as restore --from "" and revert "" give, and not the
# uncommitted rows. CONTROL=1 sets TAG.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a && q A sql "CREATE TABLE t (n INTEGER); INSERT INTO t VALUES (1)" && q A commit -m start && q A tag season || exit 2
q A sql "UPDATE t SET n = 999" || exit 2
try a export --plain t out.csv --at "${CONTROL:+season}"
want "the exported value" "$(tail -1 out.csv)" 1
