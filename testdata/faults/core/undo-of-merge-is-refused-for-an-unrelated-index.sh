#!/usr/bin/env bash
# L26. The office adds an index. Ana pulls that, adds another index to the table, and takes the pull's merge back.
# Right: `undo` drops the merge and keeps her index, since she changed nothing that it brought (docs/history.md). The control indexes another table.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', '');
  CREATE TABLE samples (label TEXT PRIMARY KEY, note TEXT)" ana
work office "CREATE INDEX by_name ON sites (name)" || exit 2
quiet ana sql "UPDATE sites SET note = 'dry'" && quiet ana commit -m Monday && quiet ana pull || exit 2
table=sites; [ -n "${CONTROL:-}" ] && table=samples
quiet ana sql "CREATE INDEX all_notes ON $table (note)" || exit 2
on ana undo
want "undo's exit code" $? 0
want "her indexes" "$(ask ana "SELECT name FROM sqlite_schema WHERE name IN ('by_name', 'all_notes')")" all_notes
