#!/usr/bin/env bash
# The office corrects 40 to 4, and so does the crew on the server. That night's download changes no cell, so no commit records it.
# The office then finds that 40 was right, and the same download silently puts 4 back. In the control that night has a new row too.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" server
night() { must on server sync; run on server import --source h h.csv; ((code == 0)) || wrong "exit $code"; must on server sync -m night; must on office sync; }
printf '%s\n' site,n,KEY a,40,k1 > h.csv; night
send office "UPDATE h SET n = 4"
printf '%s\n' site,n,KEY a,4,k1 $(pick '' b,1,k2) > h.csv; night
send office "UPDATE h SET n = 40 WHERE site = 'a'"
night
want "the count" "$(ask office "SELECT n FROM h WHERE site = 'a'")" 40
