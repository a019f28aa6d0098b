# B82. Cy's deletion waits, and two more syncs that build on it hold it again. Uma turns it down, and Tom overrules her.
# The office, which has the third hold, merges his work and keeps the rows. Tom takes the third sync, and then merges her answer.
# Right: the rows are there, or he is asked. In the control he leaves the third sync alone.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE stock (id INTEGER PRIMARY KEY); CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT);
  INSERT INTO stock VALUES (1), (2), (3); INSERT INTO notes VALUES (1, NULL), (2, NULL)" cy tom uma
set_rules curators office@example.org,tom@example.org,uma@example.org most-rows 2
save uma "UPDATE notes SET note = 'uma' WHERE id = 1"
edit cy "DELETE FROM stock; UPDATE notes SET note = 'first' WHERE id = 1"; cp -r cy first
edit cy "UPDATE notes SET note = 'second' WHERE id = 1"; cp -r cy second
edit cy "UPDATE notes SET note = 'third'"
decide() { step "$1" review "$(branches "$1")"; finish "$1" "$2"; quiet "$1" commit -m "$2"; }
offer() { must on "$1" branch "$2"; must on "$1" push origin "$2"; }
step first sync
decide uma ours
offer uma umas
step second sync
decide tom theirs
exits 3 on tom merge origin/umas; finish tom ours; must on tom commit -m "The rows go"
offer tom toms
step cy sync
edit office "UPDATE notes SET note = 'office' WHERE id = 2"
exits 3 on office pull; finish office ours; must on office commit -m pulled
exits 3 on office merge origin/toms; finish office ours; must on office commit -m "The rows stay"
given "the office's rows" "$(ask office "SELECT id FROM stock")" "1 2 3"
offer office kept
must on tom fetch
if triggered; then step tom merge "origin/$(branches tom)"; finish tom theirs; quiet tom commit -m third; fi
does tom merge origin/kept
! asked tom "table_name = 'stock'" || right "he is asked"
want "Tom's rows" "$(ask tom "SELECT id FROM stock")" "1 2 3"
