# B83. Ed deletes the stock, which a rule holds. A curator, Bea, turns that down, but her review waits. Ed then adds new stock, which
# is held with the deletion. The office reviews Bea's branch and then Ed's at once. Right: the new rows don't land unasked.
# In the control it reviews only Ed's.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE stock (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT);
  INSERT INTO stock VALUES (1, 'net'), (2, 'jar'), (3, 'oar'); INSERT INTO notes VALUES (1, NULL)" bea cy ed
set_rules curators office@example.org,bea@example.org most-rows 2
save office "UPDATE notes SET note = 'office'"
clash cy "UPDATE notes SET note = 'cy'"
edit ed "DELETE FROM stock; UPDATE notes SET note = 'ed'"; cp -r ed unheard; clashing ed sync; rm -r ed; mv unheard ed
hears bea office
clashing bea review $(branches bea); must on bea resolve --ours --table stock; finish bea theirs; must on bea commit -m "Keep the stock"
save office "UPDATE notes SET note = 'later'"
clashing bea sync
clash ed "INSERT INTO stock VALUES (11, 'Nets'), (12, 'Jars'); UPDATE notes SET note = 'ed again'"
hears office
clashing office review $(branches office | grep "$(pick . /ed-)")
finish office ours
does office sync -m reviewed
want "the stock" "$(ask office "SELECT id FROM stock")" "1 2 3"
