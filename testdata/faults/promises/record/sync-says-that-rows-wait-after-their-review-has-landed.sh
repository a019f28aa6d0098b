#!/usr/bin/env bash
# B170. Ben's value clashes with Ana's. His link stalls once he has posted his work. Meanwhile his row is held, and the office reviews it.
# His sync then goes on, and catches up with the review. Right: it doesn't say that his row waits, by exit 3 or by held_rows, since its own copy lists no held row.
# CONTROL=1: nobody reviews the row, and exit 3 is right.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'old'); CREATE TABLE bulk (b BLOB)" ana ben
apart ben
save ana "UPDATE t SET v = 'ana'; INSERT INTO bulk VALUES (randomblob(100000))"  # with this to download, Ben posts a ticket
edit ben "UPDATE t SET v = 'ben'"
rule ben-link hold 'PUT .*/manifest'; begin ben sync --json; caught ben-link
rule ben-link hold .
save ana "INSERT INTO bulk VALUES (x'00')"  # which finds his ticket
must on office sync; [ -n "$(waiting office)" ] || broke "nothing waits"
if triggered; then exits 3 on office review; must on office resolve --theirs; must on office sync -m review; fi
lift ben-link; wait $pid; ended=$?; cat ben.said
held=$(ask ben "SELECT count(*) FROM trail_held")
given "Ben's value and his held rows" "$(ask ben "SELECT v FROM t") $held" "$(pick "ben 0" "ana 1")"
want "the exit code and held_rows" "$ended $(grep -oP '"held_rows": *\K[0-9]+' ben.said)" "$(pick "0 0" "3 1")"
