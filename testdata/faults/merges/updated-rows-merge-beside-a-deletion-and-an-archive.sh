#!/usr/bin/env bash
# M66, P49. The office deletes a trap, renames every other, and takes one from the archive. That comes to one commit, in one of several ways.
# Ben adds 3 to a trap. Expected: his sync lands, and his addition counts. Control: the office takes nothing from the archive.
. "$(dirname "$0")/../lib.sh"
delete="DELETE FROM traps WHERE id = 2" rename="UPDATE traps SET name = upper(name)"
import_deletion() { on office sql --format csv "SELECT * FROM traps WHERE id <> 2" >kept.csv; must on office import traps "$PWD/kept.csv" --replace --base now; }
by_a_later_import() { enter office "$rename"; import_deletion; }
by_an_undone_commit() { edit office "$delete; $rename"; must on office undo; }
by_two_undone_commits() { edit office "$delete"; edit office "$rename"; must on office undo 2; }
by_an_import_of_the_names() { import_deletion; printf 'id,name\n1,A\n3,C\n' >names.csv; must on office import traps "$PWD/names.csv" --update --base now; }
failed=
for change in by_a_later_import by_an_undone_commit by_two_undone_commits by_an_import_of_the_names; do
  afresh
  start "CREATE TABLE traps (id INTEGER PRIMARY KEY, name TEXT, n COUNTER); INSERT INTO traps VALUES (1, 'a', 3), (2, 'b', 5), (3, 'c', 0), (7, 'd', 1);
    CREATE TABLE archive AS SELECT * FROM traps; DELETE FROM traps WHERE id = 7" ben
  edit ben "UPDATE traps SET n = n + 3 WHERE id = 1"
  $change
  send office "$(pick "INSERT INTO traps SELECT * FROM archive WHERE id = 7" "INSERT INTO traps VALUES (7, 'd', 1)")"
  (lands_with ben "SELECT * FROM traps" "1,A,6 3,C,0 7,d,1") || failed+=" $change"
done
[ -z "$failed" ] || wrong "Ben's addition waits:$failed"
