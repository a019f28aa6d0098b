#!/usr/bin/env bash
# R68. Ben enters the weir again with REPLACE, which deletes its sample 1 by cascade. Later he moves the marsh's sample 1 to the weir. His change to the weir clashes.
# Expected: the weir's old sample stays on main while that waits, and after a rejection. Control: he moves the other sample there as number 2.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id TEXT PRIMARY KEY, note TEXT); INSERT INTO sites VALUES ('weir', NULL), ('marsh', NULL);
CREATE TABLE samples (site TEXT REFERENCES sites ON DELETE CASCADE, n INTEGER, species TEXT, PRIMARY KEY (site, n));
INSERT INTO samples VALUES ('weir', 1, 'mayfly'), ('marsh', 1, 'midge')" ben
send office "UPDATE sites SET note = 'dry' WHERE id = 'weir'"
edit ben "REPLACE INTO sites VALUES ('weir', 'wet')"
edit ben "UPDATE samples SET site = 'weir', n = $(pick 1 2) WHERE species = 'midge'"
clashing ben sync
must on office review --list
must on office review --reject "$(waiting)" -m "The weir stays as it is"
must on office sync
gives office "SELECT site FROM samples WHERE species = 'mayfly'" weir
