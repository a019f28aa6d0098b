# A90. Ben adds a row to a locked table, and a visit that he approves himself. Later he deletes their site. The curator keeps it, and both land with no conflict row.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="locked permits,visits.approved" season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, note TEXT); CREATE TABLE permits (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE); CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE, approved BOOLEAN DEFAULT false); INSERT INTO sites VALUES ('weir', NULL)" ana ben
save ana "UPDATE sites SET note = 'deep'"
! triggered || edit ben "INSERT INTO permits VALUES (1, 'weir'); INSERT INTO visits VALUES (1, 'weir', true)"
clash ben "DELETE FROM sites"
exits 3 on office review $(waiting)
run on office resolve --ours; must on office sync -m "The site stays"
want "permits, and approved visits" "$(ask office "SELECT (SELECT count(*) FROM permits), count(*) FROM visits WHERE approved")" 0,0
