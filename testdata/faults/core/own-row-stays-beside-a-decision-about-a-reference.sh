#!/usr/bin/env bash
# K25's cure must not bring K22 back. Tom's answer brings back a deleted site, and he also enters a site of his own in the open review.
# Expected: his sync waits whole, and his laptop still has that site. CONTROL=1: he enters it after he has committed the review.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, 'a'); CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites (id))" ana ines tom
work office "DELETE FROM sites"; work ana "INSERT INTO samples VALUES (1, 1)"
for n in ines tom; do quiet $n review; [ $? = 3 ] || exit 2; done
quiet ines resolve --ours && quiet ines sync -m Review && quiet tom resolve --theirs || exit 2
[ -z "${CONTROL:-}" ] || quiet tom commit -m Review || exit 2
quiet tom sql "INSERT INTO sites VALUES (2, 'weir')" || exit 2
on tom sync -m Review; [ $? = 3 ] || exit 2
want "Tom's own site" "$(ask tom "SELECT note FROM sites WHERE id = 2")" weir
