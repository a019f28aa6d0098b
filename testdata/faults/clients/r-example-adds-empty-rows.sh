#!/usr/bin/env bash
# An R script picks the weir's counts with counts[counts$site == "weir", ], doubles them and writes them back. Two rows have no site, and
# for each of those R gives a row of only NA. Expected: no new rows, or an error. CONTROL=1 gives those rows a site.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
site=NULL; [ -n "${CONTROL:-}" ] && site="'ford'"
A sql "CREATE TABLE counts (id INTEGER PRIMARY KEY, site TEXT, n INTEGER); INSERT INTO counts VALUES (1, 'weir', 4), (2, $site, 2), (3, $site, 3)" || exit 2
quiet a commit -m start || exit 2
in_r 'base <- trail_head("a"); counts <- trail_read("a", "SELECT * FROM counts", base)
  weir <- counts[counts$site == "weir", ]; weir$n <- weir$n * 2
  invisible(try(trail_write("a", "counts", weir, base)))' || exit 2
want "the rows" "$(ask a "SELECT count(*) FROM counts")" 3
