#!/usr/bin/env bash
# Ben moves a sample to the ford, and waits, as does a note of Ana's. The curator deletes the ford with SQL, and runs resolve --theirs.
# Right: that goes through, or its refusal names the edit, or a conflict row that is listed. Today it says to "take ours there", of a
# foreign_key row that the refusal has rolled back, and ours for the listed rows turns both branches down. Control: the ford stays.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites (id));
  INSERT INTO sites VALUES (1, 'weir'), (2, 'marsh'), (3, 'ford'); INSERT INTO samples VALUES (1, 1)" ana ben
save office "UPDATE sites SET name = 'dam' WHERE id = 1; UPDATE samples SET site = 2"
clash ana "UPDATE sites SET name = 'sluice' WHERE id = 1"
clash ben "UPDATE samples SET site = 3"
exits 3 on office review
if triggered; then step office sql "DELETE FROM sites WHERE id = 3"; fi
cleanly_refused 'by hand' office resolve --theirs || right "it goes through"
[[ $said == *"take ours there"* ]] && ! asked office "kind = 'foreign_key'" && wrong "the advice is about a conflict row that is not listed"
right "the refusal is about what the curator can see"
