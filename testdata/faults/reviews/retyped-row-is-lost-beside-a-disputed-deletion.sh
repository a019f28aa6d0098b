# B83. The office turns down a side branch's deletion of most of the stock. Ben and Ed each merge that branch, and delete the rows again.
# Ed's merge also types the rope in again under a new key. The office reviews both syncs at once, and keeps what it has.
# Right: the rope is still there. In the control only Ed does that.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE stock (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT);
  INSERT INTO stock VALUES (1, 'net'), (2, 'jar'), (3, 'oar'), (4, 'rope'); INSERT INTO notes VALUES (1, NULL)" ben cy di ed
set_rules curators office@example.org most-rows 2
lab cy di
save cy "DELETE FROM stock WHERE id < 4; UPDATE notes SET note = 'cy'"
take() { must on "$1" sync; exits 3 on "$1" merge origin/lab; finish "$1" "$2"; step "$1" sync -m merged; }
take office ours
edit di "UPDATE notes SET note = 'di'"
exits 3 on di pull; finish di ours; must on di sync -m settled
! triggered || take ben theirs
save di "DELETE FROM stock; INSERT INTO stock VALUES (14, 'Rope')"
take ed theirs
does office review $(branches office)
finish office ours
does office sync -m reviewed
want "the stock" "$(ask office "SELECT id FROM stock")" "1 2 3 4"
