#!/usr/bin/env bash
# With foreign keys off, a script adds a visit and then swaps two sites' keys.
# Right: the visit stays with its site, or it clashes.
# no control
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER); CREATE TABLE v (id INTEGER PRIMARY KEY, site INTEGER REFERENCES s ON UPDATE CASCADE);
  INSERT INTO s VALUES (1, 1), (2, 2)" ana ben
quiet ana link "$W/f.sqlite" || exit 2
lite f.sqlite "INSERT INTO v VALUES (10, 1); UPDATE s SET id = id + 10; UPDATE s SET id = 13 - id"
try ana sync
want "its site" "$(ask ana "SELECT n FROM s JOIN v ON s.id = site")" 1
