# T60. In an open merge of 0.5.0, a curator keeps a deleted site, which comes back without Cy's landed work, and makes edits of every kind.
# Right: merging before-upgrade brings them all, asks about the count that she typed over the old release's, and keeps Cy's work.
# In the control she answers after the upgrade.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE sites (code TEXT PRIMARY KEY, herons COUNTER); CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT); CREATE TABLE diary (line TEXT);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE); INSERT INTO sites VALUES ('A', 10);
  INSERT INTO notes VALUES (1, 'edit'), (2, 'delete'), (3, 'move'), (4, 'replace'); INSERT INTO diary VALUES ('old'), ('gone')" ann cy
save cy "UPDATE sites SET herons = herons + 5; INSERT INTO samples VALUES ('cy', 'A')"
must on ann sync; save ann "DELETE FROM sites"
edit office "INSERT INTO samples VALUES ('office', 'A')"
exits 3 on office pull
! triggered || must on office resolve --ours
must on office sql "UPDATE notes SET note = 'edited' WHERE id = 1; DELETE FROM notes WHERE id = 2; UPDATE notes SET id = 9 WHERE id = 3;
  REPLACE INTO notes VALUES (4, 'replaced'); INSERT INTO notes VALUES (5, 'new');
  UPDATE diary SET line = 'edited' WHERE line = 'old'; DELETE FROM diary WHERE line = 'gone'; INSERT INTO diary VALUES ('new')"
! triggered || must on office sql "UPDATE sites SET herons = 11"
new
triggered || must on office resolve --ours
must on office commit -m "A stays"
exits "$(pick 3 0)" on office merge before-upgrade
if triggered; then
  want "the questions" "$(ask office "SELECT table_name, column_name FROM trail_conflicts")" sites,herons
  must on office resolve --ours; must on office commit -m "My edits"
fi
want "the notes" "$(ask office "SELECT * FROM notes")" "1,edited 4,replaced 5,new 9,move"
want "the diary" "$(ask office "SELECT line FROM diary ORDER BY 1")" "edited new"
want "the herons and the samples" "$(ask office "SELECT herons FROM sites UNION ALL SELECT label FROM samples")" "15 cy office"
must on office branch -d before-upgrade
must on office sync; must on office verify
