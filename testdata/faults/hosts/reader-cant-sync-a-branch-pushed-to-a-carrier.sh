#!/usr/bin/env bash
# The office pushes the branch north to the camp's carrier. A reader, whose key can't write, has a clone of that carrier and no work of her own.
# Right: her sync of north brings the office's rows. Control: the office syncs the branch there, and doesn't push it.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)"
serve bucket; proxy link; [ -n "$via" ] || broke "no address"
must on office remote add camp $S3 --endpoint "$via"; must on office sync camp
triggered && send=push || send=sync
must on office switch -c north; edit office "INSERT INTO t VALUES (1)"; must on office $send camp
must "$T" clone $S3 reader --endpoint "$via"; must on reader switch north
edit office "INSERT INTO t VALUES (2)"; must on office $send camp

rule link deny 'PUT .*'
does reader sync
want "the reader's rows" "$(ask reader "SELECT id FROM t")" "1 2"
