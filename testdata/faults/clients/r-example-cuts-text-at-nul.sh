#!/usr/bin/env bash
# A note has a NUL in it, as a logger may leave. An R script reads the table, and writes it back untouched.
# Expected: no change, or an error. CONTROL=1 has a tab there.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
code=0; [ -n "${CONTROL:-}" ] && code=9
A sql "CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO notes VALUES (1, 'probe 7' || char($code) || 'battery low')" || exit 2
quiet a commit -m start || exit 2
in_r 'base <- trail_head("a"); invisible(try(trail_write("a", "notes", trail_read("a", "SELECT * FROM notes", base), base)))' || exit 2
want "the note's bytes" "$(ask a "SELECT octet_length(note) FROM notes")" 19
