#!/usr/bin/env bash
# Under "hold backlog", Ana's sync waits, and she adds to the same count in three more. The office keeps its own note.
# Expected: each addition counts once, unasked.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
two_regions hold backlog
send office "UPDATE counts SET note = 'office' WHERE id = 1"
send ana "UPDATE counts SET note = 'ana', n = n + 1 WHERE id = 1"
for more in 10 100; do send ana "UPDATE counts SET n = n + $more WHERE id = 1"; done
step office exchange
step ana sync
send ana "UPDATE counts SET n = n + 1000 WHERE id = 1" '[03]'
step office exchange
does office review
want "the questions" "$(ask office "SELECT column_name FROM trail_conflicts")" note
does office resolve --ours
does office sync -m review
want "the count" "$(ask office "SELECT n FROM counts WHERE id = 1")" 1121
