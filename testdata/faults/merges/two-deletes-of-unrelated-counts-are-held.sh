#!/usr/bin/env bash
# Ana and Ben each delete one count. The two rows belong to different samples, and merely have the same species and cells.
# Expected: both deletions land.
# Exits 1 when it shows. With CONTROL=1 the two rows differ in one cell, and it must exit 0.
. "$(dirname "$0")/../lib.sh"
n=162; [ -n "${CONTROL:-}" ] && n=161
start "CREATE TABLE samples (id TEXT PRIMARY KEY); CREATE TABLE species (id INTEGER PRIMARY KEY);
  CREATE TABLE counts (sample TEXT REFERENCES samples (id), species INTEGER REFERENCES species (id),
    individuals INTEGER, stage TEXT, PRIMARY KEY (sample, species));
  INSERT INTO samples VALUES ('weir-2019'), ('marsh-2026'); INSERT INTO species VALUES (63);
  INSERT INTO counts VALUES ('weir-2019', 63, 162, 'larva'), ('marsh-2026', 63, $n, 'larva')" ana ben
work ana "DELETE FROM counts WHERE sample = 'weir-2019'"
work ben "DELETE FROM counts WHERE sample = 'marsh-2026'"
quiet office sync
on office review --list
want "counts left on main" "$(ask office 'SELECT count(*) FROM counts')" 0
want "branches in review" "$(waiting | wc -l)" 0
