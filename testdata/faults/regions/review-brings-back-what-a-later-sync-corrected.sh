#!/usr/bin/env bash
# Under "hold backlog", Ana's sync waits, and she corrects it in five more before the exchange. The office takes hers.
# Expected: her last values, as on a full copy.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
two_regions hold backlog
send office "UPDATE counts SET note = 'office' WHERE id = 1"
send ana "UPDATE counts SET note = 'ana' WHERE id = 1; UPDATE counts SET n = n + 500 WHERE id = 2; INSERT INTO counts VALUES (9, 1, 99, 'twice')"
for try in 1 2 3 4; do send ana "UPDATE counts SET note = 'slip $try' WHERE id = 2"; done
send ana "UPDATE counts SET note = 'b', n = n - 500 WHERE id = 2; DELETE FROM counts WHERE id = 9"
step office exchange
does office review
does office resolve --theirs
does office sync -m review
want "the counts" "$(ask office "SELECT id, n, note FROM counts")" "1,10,ana 2,20,b 3,30,c"
