#!/usr/bin/env bash
# One review accepts Ann's drop of the depths, her new site and Dee's 100 herons. The depths are then kept for Bob, by the way on.
# Right: every count stays. Control: Ann has heard of Cy's depth, so her drop lands with her day's work and needs no review.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, depth REAL CHECK (depth > 0), n COUNTER); INSERT INTO sites VALUES (1, 1, 10), (2, 2, 20), (3, 3, 30)" ann bob cy dee
save cy "UPDATE sites SET depth = 9 WHERE id = 1; UPDATE sites SET n = 25 WHERE id = 2"
triggered || hears ann
work ann "ALTER TABLE sites DROP COLUMN depth; INSERT INTO sites VALUES (4, 44); UPDATE sites SET id = 5, n = n + 7 WHERE id = 3"
clash dee "UPDATE sites SET n = n + 100 WHERE id = 2"
hears office; exits 3 on office review; does office resolve --add; finish office theirs; must on office sync -m review
clash bob "UPDATE sites SET depth = 5 WHERE id = 2"
reverts_first
want "the sites" "$(ask office "SELECT * FROM sites")" "1,9.0,10 2,5.0,125 4,,44 5,3.0,37"
! quiet office sql "UPDATE sites SET depth = 0" || wrong "the column has lost its constraint"
runs office revert HEAD~1 -m 1 --table sites.n; refused "did not drop" || wrong "a column that stayed is reverted"
