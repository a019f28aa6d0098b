#!/usr/bin/env bash
# Ana makes rings unique, and waits, since the office has given two birds one ring. The office takes ours, which drops her index.
# Tom has not seen that and takes theirs, which keeps the index and gives the second bird its old ring. The two decisions meet.
# Right: Tom's side is taken in every conflict row, so the index stands. Today only the ring is asked about, and the index is
# gone without a word. Control: the office has not answered before Tom's decision lands.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, ring TEXT); INSERT INTO birds VALUES (1, 'A1'), (2, 'A2')" ana tom
save office "UPDATE birds SET ring = 'A1' WHERE id = 2"
clash ana "CREATE UNIQUE INDEX rings ON birds (ring)"
step tom sync
exits 3 on tom review; finish tom theirs; must on tom commit -m review
on tom schema | grep -q rings || broke "Tom's answer did not keep the index"
if triggered; then exits 3 on office review; finish office ours; must on office sync -m review; fi
does tom sync
step office review; conflicts office; finish office theirs; step office sync -m review
given "the rings" "$(ask office "SELECT ring FROM birds ORDER BY id")" "A1 A2"
on office schema | grep -q rings || wrong "the index that Tom kept is gone, and nobody was asked"
right "the index stands"
