#!/usr/bin/env bash
# One object of a JSON Lines file leaves out a member that another has. Right: its row gets the column's default, as it does
# in the control, where no object has that member.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE visits (id INTEGER PRIMARY KEY, method TEXT DEFAULT 'net')"
printf '%s\n' '{"id":1}' "$(pick '{"id":2,"method":"trap"}' '{"id":2}')" > visits.jsonl
doubtful method office visits visits.jsonl
want "the first method" "$(ask office "SELECT method FROM visits WHERE id = 1")" net
