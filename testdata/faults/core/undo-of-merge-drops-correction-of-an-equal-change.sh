#!/usr/bin/env bash
# L25. The office and Ana both enter the same sample by a slip. Ana pulls, deletes the sample, and commits. She then takes back her last two commits,
# of which the older is the pull's merge. Right: `undo` refuses, or the sample is gone after her next sync, or that sync asks.
# The control: only the office made the slip.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO sites VALUES (1, ''), (2, '');
  CREATE TABLE samples (label TEXT PRIMARY KEY); INSERT INTO samples VALUES ('S1')" ana
slip="INSERT INTO samples VALUES ('S1 again');"
work office "$slip UPDATE sites SET note = 'weir' WHERE id = 1" || exit 2
[ -n "${CONTROL:-}" ] && slip=
quiet ana sql "$slip UPDATE sites SET note = 'ford' WHERE id = 2" && quiet ana commit -m Monday && quiet ana pull || exit 2
quiet ana sql "DELETE FROM samples WHERE label = 'S1 again'" && quiet ana commit -m "A slip" || exit 2
on ana undo 2
quiet ana sync -m "A slip"
case $? in 0) ;; 3) echo "it asks, which is right"; exit 0 ;; *) exit 2 ;; esac
quiet office sync || exit 2
want "the samples" "$(ask office "SELECT label FROM samples")" S1
