#!/usr/bin/env bash
# G2, P56. Ben adds a column, renames one and makes a view, which all wait for a curator. Mal has them from the stick, and takes them
# back before she hears of the hold. Right: Ben's work still waits. Control: Mal only adds a visit.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ben mal; stick ben mal
edit ben "ALTER TABLE counts ADD COLUMN method TEXT DEFAULT 'net'; ALTER TABLE counts RENAME COLUMN n TO total; CREATE VIEW few AS SELECT name FROM species"
must on ben sync stick; must on mal sync stick; exits 3 on ben sync
triggered && edit mal "ALTER TABLE counts DROP COLUMN method; ALTER TABLE counts RENAME COLUMN total TO n; DROP VIEW few"
edit mal "INSERT INTO visits VALUES ('pond')"; may mal sync
does ben sync
look_fresh; want "Ben's held column" "$(ask fresh "SELECT count(*) FROM trail_held WHERE branch LIKE 'review/ben-%' AND held LIKE '%CREATE TABLE%method%'")" 1
