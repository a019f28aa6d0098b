#!/usr/bin/env bash
# A typed list marks two of fifty records as verified. Expected: it goes in. With CONTROL=1 they were pending before, not unverified.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE records (id INTEGER PRIMARY KEY, site TEXT, status TEXT);
  INSERT INTO records SELECT value, 'site ' || value, '$(pick unverified pending)' FROM generate_series(1, 50)"
printf 'id,site,status\n7,site 7,verified\n9,site 9,verified\n' >list.csv
works on office import records list.csv --update
want "verified records" "$(ask office "SELECT id FROM records WHERE status = 'verified' ORDER BY id")" "7 9"
