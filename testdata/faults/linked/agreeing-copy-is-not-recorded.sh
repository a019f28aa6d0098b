#!/usr/bin/env bash
# A copy's only edit agrees with the tables. The office then puts the old value back, and the copy comes again.
# Right: the old value stays, or the import asks.
# no control
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE s (id INTEGER PRIMARY KEY, n INTEGER); CREATE TABLE v (id INTEGER PRIMARY KEY, site INTEGER REFERENCES s ON UPDATE CASCADE);
  INSERT INTO s VALUES (1, 1), (2, 2)" ana ben
quiet ana link "$W/f.sqlite" && cp f.sqlite c.sqlite || exit 2
take() { on "$1" import --all "$W/c.sqlite" && { quiet "$1" commit -m Import; true; }; }
lite c.sqlite "UPDATE s SET n = 6 WHERE id = 1"
work ben "UPDATE s SET n = 6 WHERE id = 1"; take ben
work ben "UPDATE s SET n = 1 WHERE id = 1"; take ben || exit 0
want "the value" "$(ask ben "SELECT n FROM s WHERE id = 1")" 1
