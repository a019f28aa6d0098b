#!/usr/bin/env bash
# M61, M78, P45. Ann deletes the weir and enters the spring as site 1, in one of several ways. In the same commit a query brings the weir back as site 4.
# The office has noted that the weir is dry. Expected: the note is on the weir, or her work waits. Control: the spring is site 9.
. "$(dirname "$0")/../lib.sh"
id=$(pick 1 9)
delete="DELETE FROM sites WHERE id = 1" type="INSERT INTO sites VALUES ($id, 'spring', NULL)"
refill="INSERT INTO sites SELECT 4, name, note FROM backup WHERE id = 1"
import_deletion() { printf 'id,name\n2,ford\n' >kept.csv; must on ann import sites "$PWD/kept.csv" --replace --base now; }
import_spring() { printf 'id,name\n%s,spring\n' $id >spring.csv; must on ann import sites "$PWD/spring.csv"; }
by_imports() { import_deletion; import_spring; enter ann "$refill"; }
by_an_import_after_the_refill() { enter ann "$delete; $refill"; import_spring; }
by_two_undone_commits() { edit ann "$delete"; edit ann "$type"; must on ann undo 2; enter ann "$refill"; }
by_an_undone_deletion() { edit ann "$delete"; enter ann "$type"; must on ann undo; enter ann "$refill"; }
by_an_undone_refill() { edit ann "$delete; $type"; edit ann "$refill"; must on ann undo 2; }
by_undoing_twice() { edit ann "$delete; $type"; must on ann undo; must on ann commit -m again; must on ann undo; enter ann "$refill"; }
before_a_new_key_type() { enter ann "$delete; $type; ALTER TABLE sites ALTER COLUMN id TYPE TEXT; $refill"; }
under_a_passing_key_type() { enter ann "ALTER TABLE sites ALTER COLUMN id TYPE TEXT; $delete; $type; ALTER TABLE sites ALTER COLUMN id TYPE INTEGER; $refill"; }
after_an_undone_key_type() { edit ann "ALTER TABLE sites ALTER COLUMN id TYPE TEXT"; edit ann "$delete; $type"; must on ann undo 2; enter ann "$refill"; }
failed=
for enter in by_imports by_an_import_after_the_refill by_two_undone_commits by_an_undone_deletion by_an_undone_refill by_undoing_twice \
  before_a_new_key_type under_a_passing_key_type after_an_undone_key_type; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL)" ann
  send office "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
  enter ann "CREATE TABLE backup AS SELECT * FROM sites"
  $enter
  edit ann "DROP TABLE backup"
  (lands_or_waits ann "SELECT name FROM sites WHERE note = 'dry'" weir) || failed+=" $enter"
done
[ -z "$failed" ] || wrong "the note is on the spring:$failed"
