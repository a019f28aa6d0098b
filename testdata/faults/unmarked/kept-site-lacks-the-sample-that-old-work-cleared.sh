#!/usr/bin/env bash
# With 0.4.0, Ann deletes the weir, and first its sample, as she must. Bob's new sample there lands, and the office keeps the weir.
# Right: the old sample is back too. Control: they have this release.
. "$(dirname "$0")/../lib.sh"
[ -x "${OLD4:-}" ] || broke "name 0.4.0 in OLD4"
NEW=$T
! triggered || T=$OLD4
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites, n INTEGER); INSERT INTO samples VALUES (1, 1, 16)" ann bob
edit ann "DELETE FROM samples; DELETE FROM sites"
save bob "INSERT INTO samples VALUES (2, 1, 5)"
T=$NEW
exits 3 on ann sync; decide ours
want "the samples" "$(ask office "SELECT * FROM samples")" "1,1,16 2,1,5"
