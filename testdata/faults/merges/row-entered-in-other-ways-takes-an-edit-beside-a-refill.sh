#!/usr/bin/env bash
# M61, M78, P45. Ann deletes the weir and enters the spring as site 1, in one of several ways. In the same commit a query brings the weir back as site 4.
# The office has noted that the weir is dry. Expected: the note is on the weir, or her work waits. Control: the spring is site 9.
. "$(dirname "$0")/lib.sh"
id=$(pick 1 9)
delete="DELETE FROM sites WHERE id = 1" type="INSERT INTO sites VALUES ($id, 'spring', NULL)"
refill="INSERT INTO sites SELECT 4, name, note FROM backup WHERE id = 1"
import_deletion() { printf 'id,name\n2,ford\n' >kept.csv; must ann import sites "$PWD/kept.csv" --replace --base now; }
import_spring() { printf 'id,name\n%s,spring\n' $id >spring.csv; must ann import sites "$PWD/spring.csv"; }
by_imports() { import_deletion; import_spring; edit ann "$refill"; }
by_an_import_after_the_refill() { edit ann "$delete; $refill"; import_spring; }
by_two_undone_commits() { commit ann "$delete"; commit ann "$type"; must ann undo 2; edit ann "$refill"; }
by_an_undone_deletion() { commit ann "$delete"; edit ann "$type"; must ann undo; edit ann "$refill"; }
by_an_undone_refill() { commit ann "$delete; $type"; commit ann "$refill"; must ann undo 2; }
by_undoing_twice() { commit ann "$delete; $type"; must ann undo; must ann commit -m again; must ann undo; edit ann "$refill"; }
before_a_new_key_type() { edit ann "$delete; $type; ALTER TABLE sites ALTER COLUMN id TYPE TEXT; $refill"; }
under_a_passing_key_type() { edit ann "ALTER TABLE sites ALTER COLUMN id TYPE TEXT; $delete; $type; ALTER TABLE sites ALTER COLUMN id TYPE INTEGER; $refill"; }
after_an_undone_key_type() { commit ann "ALTER TABLE sites ALTER COLUMN id TYPE TEXT"; commit ann "$delete; $type"; must ann undo 2; edit ann "$refill"; }
failed=
for enter in by_imports by_an_import_after_the_refill by_two_undone_commits by_an_undone_deletion by_an_undone_refill by_undoing_twice \
  before_a_new_key_type under_a_passing_key_type after_an_undone_key_type; do
  afresh
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES (1, 'weir', NULL), (2, 'ford', NULL)" ann
  land office "UPDATE sites SET note = 'dry' WHERE name = 'weir'"
  edit ann "CREATE TABLE backup AS SELECT * FROM sites"
  $enter
  commit ann "DROP TABLE backup"
  (lands_or_waits ann "SELECT name FROM sites WHERE note = 'dry'" weir) || failed+=" $enter"
done
[ -z "$failed" ] || wrong "the note is on the spring:$failed"
