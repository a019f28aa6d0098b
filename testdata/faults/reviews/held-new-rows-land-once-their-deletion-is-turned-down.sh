#!/usr/bin/env bash
# B83. A side branch deletes the stock. Ed merges it and adds new stock, and a rule holds both. The office then turns that side
# branch's deletion down, and reviews Ed's sync. Right: the new rows don't land unasked. In the control it leaves the branch alone.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE stock (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT);
  INSERT INTO stock VALUES (1, 'net'), (2, 'jar'), (3, 'oar'); INSERT INTO notes VALUES (1, NULL)" cy ed
set_rules curators office@example.org most-rows 2
lab cy
save cy "DELETE FROM stock; UPDATE notes SET note = 'cy'"
must on ed sync; must on ed merge origin/lab
edit ed "INSERT INTO stock VALUES (11, 'Nets'), (12, 'Jars'), (13, 'Oars')"
must on office fetch
if triggered; then exits 3 on office merge origin/lab; finish office ours; fi
exits 3 on ed sync -m stock
step office sync -m merged
exits 3 on office review $(branches office)
finish office ours
does office sync -m reviewed
want "the stock" "$(ask office "SELECT id FROM stock")" "1 2 3"
