#!/usr/bin/env bash
# Z33. One commit renames a parent's key and drops another of its columns, so that its table is written again.
# Right: a program that enforces foreign keys can still add a child. Wrong: the child's table refers to the key by its old name.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); CREATE TABLE visits (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites);
  INSERT INTO sites VALUES (1, 'dry')"
must on office link "$W/f.sqlite"
edit office "$(pick 'ALTER TABLE sites RENAME id TO number;' '') ALTER TABLE sites DROP note"
run sqlite3 f.sqlite "PRAGMA foreign_keys = ON; INSERT INTO visits VALUES (1, 1)"
want "the exit code of the insert" "$code" 0
