#!/usr/bin/env bash
# R73. Ana adds a constraint, and waits, since the office has a row that breaks it. Tom keeps it, and the office drops it. One of them
# renames something in the review. Right: the two decisions clash, and Tom's side keeps the constraint. Control: nothing is renamed.
. "$(dirname "$0")/../lib.sh"
# story CONSTRAINT SIGN WHO RENAME BREACH
story() {
  cd "$(mktemp -d -p "$W")" || exit 2
  start "CREATE TABLE birds (id INTEGER PRIMARY KEY, ring TEXT); INSERT INTO birds VALUES (1, 'A1'), (2, 'A2'), (3, 'A3')" ana tom
  save office "$5"
  clash ana "$1"
  step tom sync
  exits 3 on tom review; exits 3 on office review
  triggered && must on "$3" sql "$4"
  finish tom theirs; must on tom commit -m review
  finish office ours; must on office sync -m review
  does tom sync
  step office review; finish office theirs; step office sync -m review
  on office schema | grep -q "$2" || wrong "the constraint that Tom kept is gone after: $4"
}
story "CREATE UNIQUE INDEX rings ON birds (ring)" 'INDEX rings' tom "ALTER TABLE birds RENAME ring TO band" "UPDATE birds SET ring = 'A1' WHERE id = 2"
story "CREATE UNIQUE INDEX rings ON birds (ring)" 'INDEX rings' tom "ALTER TABLE birds RENAME TO ringed" "UPDATE birds SET ring = 'A1' WHERE id = 2"
story "ALTER TABLE birds ADD CHECK (ring LIKE 'A%')" CHECK tom "ALTER TABLE birds RENAME ring TO band" "UPDATE birds SET ring = 'B2' WHERE id = 2"
story "ALTER TABLE birds ALTER ring SET NOT NULL" 'TEXT NOT NULL' office "ALTER TABLE birds RENAME ring TO band" "UPDATE birds SET ring = NULL WHERE id = 2"
right "each constraint stands"
