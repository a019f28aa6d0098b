#!/usr/bin/env bash
# One merge takes in two branches. Ana has added a wren, and given the robin ring 7. Ben has given the tit ring 7 too. Ring 2 looks free, and
# the curator gives it to the wren. She takes ours, which gives ring 2 back to the tit. Right: the wren stays, since nobody disputed it, if
# need be with Ana's ring. Today it is deleted. Control: she gives it ring 9.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE birds (name TEXT PRIMARY KEY, ring INT UNIQUE); INSERT INTO birds VALUES ('robin', 1), ('tit', 2)"
side() { must on office switch -c "$1"; edit office "$2"; must on office switch main; }
side ana "INSERT INTO birds VALUES ('wren', 5); UPDATE birds SET ring = 7 WHERE name = 'robin'"
side ben "UPDATE birds SET ring = 7 WHERE name = 'tit'"
edit office "INSERT INTO birds VALUES ('owl', 4)"
exits 3 on office merge ana ben
triggered && ring=2 || ring=9
must on office sql "UPDATE birds SET ring = $ring WHERE name = 'wren'"
finish office ours
want "the wrens" "$(ask office "SELECT count(*) FROM birds WHERE name = 'wren'")" 1
