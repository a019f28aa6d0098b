#!/usr/bin/env bash
# Two birds get ring 7. In the review ring 2 looks free, and the curator gives it to a third bird. She then takes ours, which gives ring 2
# back to the second. Right: her edit stays, is asked about, or is named. Today the third bird has its old ring, with no word.
# Control: she gives it ring 9.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE birds (id INTEGER PRIMARY KEY, ring INT UNIQUE); INSERT INTO birds VALUES (1, 1), (2, 2), (3, 3)" ana
save office "UPDATE birds SET ring = 7 WHERE id = 1"
clash ana "UPDATE birds SET ring = 7 WHERE id = 2"
exits 3 on office review
triggered && ring=2 || ring=9
must on office sql "UPDATE birds SET ring = $ring WHERE id = 3"
does office resolve --ours
{ asked office || grep -qF '[3]' <<<"$said"; } && right "it asks, or names the row"
want "the third bird's ring" "$(ask office "SELECT ring FROM birds WHERE id = 3")" $ring
