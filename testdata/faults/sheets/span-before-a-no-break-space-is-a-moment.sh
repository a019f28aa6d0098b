#!/usr/bin/env bash
# A span of time ends in a no-break space, as text that was pasted from a web page does. Expected: a refusal.
# With CONTROL=1 the space is a plain one.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE visits (id INTEGER PRIMARY KEY, began TIMESTAMP)"
printf 'id,began\n1,2026-05-01 10:30-11:30%s\n' "$(pick $'\xc2\xa0' ' ')" >visits.csv
control_may_ask=1 imports span office visits visits.csv
want "the times" "$(ask office "SELECT began FROM visits")" ""
