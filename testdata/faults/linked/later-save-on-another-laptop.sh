#!/usr/bin/env bash
# A copy is imported on one laptop. A later save, which takes that edit back, is imported on another before they sync.
# Right: the edit is gone, or it clashes.
# no control
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER); CREATE TABLE v (id INTEGER PRIMARY KEY, site INTEGER REFERENCES s ON UPDATE CASCADE);
  INSERT INTO s VALUES (1, 1), (2, 2)" ana ben
quiet ana link "$W/f.sqlite" && cp f.sqlite c.sqlite || exit 2
take() { on "$1" import --all "$W/c.sqlite" && { quiet "$1" commit -m Import; true; }; }
lite c.sqlite "UPDATE s SET n = 6 WHERE id = 1"; take ana
lite c.sqlite "UPDATE s SET n = 1"; take ben
try ana sync; try ben sync
want "the value" "$(ask ben "SELECT n FROM s WHERE id = 1")" 1
