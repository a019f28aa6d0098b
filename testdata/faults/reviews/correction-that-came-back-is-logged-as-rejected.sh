#!/usr/bin/env bash
# A321. Ben corrects a visit's note. Later he deletes its site, which is locked. The curator answers ours, and the visit comes back with his note.
# Right (model-labelled): blame names Ben for the note, and the log doesn't call that commit turned down. Control: he syncs the note first.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir');
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE, note TEXT); INSERT INTO visits VALUES (1, 'weir', NULL)" ben
rules curators office@example.org locked sites
edit ben "UPDATE visits SET note = 'dry'" Note
trigger || gives 0 ben sync
waits ben "DELETE FROM sites" Deletion
gives 0 office sync; gives 3 office review "$(branches office)"; finish office ours; gives 0 office sync -m "The weir stays"
given "the note" "$(ask office "SELECT note FROM visits")" dry
gives 0 office blame visits 1; echo "$out"
want "the note's writer, and its commit's standing" \
  "$(grep '^note ' <<<"$out" | grep -o '<[a-z]*@') $(ask office "SELECT ifnull(standing, 'landed') FROM trail_log WHERE message = 'Note'")" "<ben@ landed"
