#!/usr/bin/env bash
# Z33. A parent's key gets another name beside other changes, or while a view in the file is broken.
# Right: each table refers to its parent's key by its new name, keeps its rows, and is still watched.
. "$(dirname "$0")/../../lib.sh"
own_settings
rename="ALTER TABLE sites RENAME id TO number"
story() {
  mkdir "$W/$1"; cd "$W/$1" || broke "no folder"
  start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT, above INTEGER REFERENCES sites);
    CREATE TABLE visits (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites, note TEXT);
    CREATE TABLE birds (id INTEGER PRIMARY KEY, visit INTEGER REFERENCES visits, note TEXT);
    INSERT INTO sites VALUES (1, 'dry', 1); INSERT INTO visits VALUES (1, 1, NULL); INSERT INTO birds VALUES (1, 1, NULL)"
  for file in f.sqlite f.gpkg; do
    must on office link "$PWD/$file"
    must sqlite3 "$file" "ALTER TABLE visits ADD mine TEXT; UPDATE visits SET mine = 'kept'; ${3:-}"
  done
  edit office "$(pick "$2" "UPDATE sites SET note = 'wet'")"
  n=1
  for file in f.sqlite f.gpkg; do
    n=$((n + 1))
    want "$1: the broken references in $file" "$(sqlite3 "$file" "PRAGMA foreign_key_check" 2>&1)" ""
    want "$1: the file's own cell" "$(sqlite3 "$file" "SELECT mine FROM visits")" kept
    run sqlite3 "$file" "PRAGMA foreign_keys = ON; INSERT INTO visits (site) VALUES (1); INSERT INTO birds (id, visit) VALUES ($n, 1)"
    want "$1: the exit code of the inserts" "$code" 0
  done
  must on office commit -m more
  want "$1: the rows" "$(ask office "SELECT (SELECT count(*) FROM visits), count(*) FROM birds")" 3,3
}
story alone "$rename"
story widened-child "$rename; ALTER TABLE sites DROP note; ALTER TABLE visits ADD wind TEXT"
story both-keys "$rename; ALTER TABLE sites DROP note; ALTER TABLE visits RENAME id TO number"
story broken-view "$rename" "CREATE VIEW broken AS SELECT * FROM gone"
story view-of-another "$rename; ALTER TABLE birds DROP note" "CREATE VIEW seen AS SELECT id FROM birds"
