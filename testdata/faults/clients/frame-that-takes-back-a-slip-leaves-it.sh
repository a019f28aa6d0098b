#!/usr/bin/env bash
# An R script writes 100 in the wrong row. Its author puts that cell back, writes 100 in the right row, and writes the frame again
# against the same base. Expected: the weir has its 1 again, or the write stops with a question. CONTROL=1 makes no slip.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a && q A sql "CREATE TABLE counts (site TEXT PRIMARY KEY, n INTEGER); INSERT INTO counts VALUES ('ford', 2), ('weir', 1)" && quiet a commit -m start || exit 2
slip='counts$n[2] <- 100; invisible(trail_write("a", "counts", counts, base)); counts$n[2] <- 1'
[ -n "${CONTROL:-}" ] && slip=
in_r 'base <- trail_head("a"); counts <- trail_read("a", "SELECT * FROM counts", base)
  '"$slip"'
  counts$n[1] <- 100
  if (inherits(try(trail_write("a", "counts", counts, base)), "try-error")) invisible(file.create("stopped"))' >heard 2>&1 || { cat heard; exit 2; }
[ -z "${CONTROL:-}" ] && [ -e stopped ] && grep -q -- --same-as heard && { echo "a question, which is right"; exit 0; }
want "the counts" "$(ask a "SELECT * FROM counts")" "ford,100 weir,1"
