#!/usr/bin/env bash
# A download's only new row is a test. The office deletes it before it syncs, so no commit records that download, and the
# next laptop to import it brings the test back. In the control the download has a real row too.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" server
printf '%s\n' site,n,KEY a,40,k1 > h.csv
must on office import --source h h.csv; must on office sync -m first
printf '%s\n' test,99,k2 $(pick '' b,1,k3) >> h.csv
must on office import --source h h.csv; send office "DELETE FROM h WHERE site = 'test'"
must on server sync; works on server import --source h h.csv
want "tests" "$(ask server "SELECT count(*) FROM h WHERE site = 'test'")" 0
