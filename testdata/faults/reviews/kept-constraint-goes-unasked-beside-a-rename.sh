#!/usr/bin/env bash
# R73. Ana makes rings unique, and waits, since the office has given two birds one ring. Tom takes theirs, which keeps her index.
# The office renames the table in its own review and takes ours, which drops the index. The two decisions meet.
# Right: Tom's side is taken in every conflict row, so the index stands. Control: the office renames nothing.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, ring TEXT); INSERT INTO birds VALUES (1, 'A1'), (2, 'A2')" ana tom
lands office "UPDATE birds SET ring = 'A1' WHERE id = 2"
waits ana "CREATE UNIQUE INDEX rings ON birds (ring)"
step tom sync
gives 3 tom review; finish tom theirs; gives 0 tom commit -m review
gives 3 office review
trigger && gives 0 office sql "ALTER TABLE birds RENAME TO ringed"
finish office ours; gives 0 office sync -m review
must tom sync
step office review; conflicts office; finish office theirs; step office sync -m review
on office schema | grep -q 'INDEX rings' || wrong "the index that Tom kept is gone, and nobody was asked"
right "the index stands"
