#!/usr/bin/env bash
# A321. Ben corrects a visit's note. Later he deletes its site, which is locked. The curator answers ours, and the visit comes back with his note.
# Right (model-labelled): blame names Ben for the note, and the log doesn't call that commit turned down. Control: he syncs the note first.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('weir');
  CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE, note TEXT); INSERT INTO visits VALUES (1, 'weir', NULL)" ben
set_rules curators office@example.org locked sites
MESSAGE=Note edit ben "UPDATE visits SET note = 'dry'"
triggered || must on ben sync
MESSAGE=Deletion clash ben "DELETE FROM sites"
must on office sync; exits 3 on office review "$(branches office)"; finish office ours; must on office sync -m "The weir stays"
given "the note" "$(ask office "SELECT note FROM visits")" dry
must on office blame visits 1; echo "$said"
want "the note's writer, and its commit's standing" \
  "$(grep '^note ' <<<"$said" | grep -o '<[a-z]*@') $(ask office "SELECT ifnull(standing, 'landed') FROM trail_log WHERE message = 'Note'")" "<ben@ landed"
