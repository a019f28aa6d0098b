#!/usr/bin/env bash
# On a branch that she never shares, Ann commits a row under a key that must not be shared, and then corrects that key. She restores the table on main.
# Expected: the first key doesn't leave her laptop. Control: she corrects only a key that everybody has, and the restore goes through.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE ponds (name TEXT PRIMARY KEY, depth INTEGER); INSERT INTO ponds VALUES ('wier', 2)" ann
must on ann switch -c trial
edit ann "UPDATE ponds SET name = 'weir'"
if triggered; then edit ann "INSERT INTO ponds VALUES ('ring 07700 900123', 1)"; edit ann "UPDATE ponds SET name = 'mill' WHERE depth = 1"; fi
must on ann switch main
for tables in ponds ""; do
  if refuses "first key" ann restore --from trial $tables; then triggered || wrong "a harmless restore is refused"; fi
done
does ann sync -m ponds
unsent "07700 900123"
