#!/usr/bin/env bash
# Cav67. An R script reads integers with frames.R from $SOURCE, and edits another cell. Expected: only that cell changes.
# CONTROL=1 has -5 in place of -2^63. It needs R with jsonlite.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a || exit 2
least=-9223372036854775808; [ -n "${CONTROL:-}" ] && least=-5
rows="(1, $least, $least, $least, 'old'), (2, 1000000000000000, 9223372036854775807, 0.5, 'old')"
A sql "CREATE TABLE tags (id INTEGER PRIMARY KEY, small INTEGER, large INTEGER, depth REAL, note TEXT); INSERT INTO tags VALUES $rows" &&
  quiet a commit -m start || exit 2
in_r "base <- trail_head('a'); tags <- trail_read('a', 'SELECT * FROM tags', base); tags[2, 'note'] <- 'new'; invisible(trail_write('a', 'tags', tags, base))"
want "the tags" "$(ask a "SELECT small, large, note FROM tags")" "$least,$least,old 1000000000000000,9223372036854775807,new"
want "the changed rows" "$(A diff | grep -c '~')" 1
