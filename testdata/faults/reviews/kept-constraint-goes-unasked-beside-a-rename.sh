#!/usr/bin/env bash
# R73. Ana makes rings unique, and waits, since the office has given two birds one ring. Tom takes theirs, which keeps her index.
# The office renames the table in its own review and takes ours, which drops the index. The two decisions meet.
# Right: Tom's side is taken in every conflict row, so the index stands. Control: the office renames nothing.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, ring TEXT); INSERT INTO birds VALUES (1, 'A1'), (2, 'A2')" ana tom
save office "UPDATE birds SET ring = 'A1' WHERE id = 2"
clash ana "CREATE UNIQUE INDEX rings ON birds (ring)"
step tom sync
exits 3 on tom review; finish tom theirs; must on tom commit -m review
exits 3 on office review
triggered && must on office sql "ALTER TABLE birds RENAME TO ringed"
finish office ours; must on office sync -m review
does tom sync
step office review; conflicts office; finish office theirs; step office sync -m review
on office schema | grep -q 'INDEX rings' || wrong "the index that Tom kept is gone, and nobody was asked"
right "the index stands"
