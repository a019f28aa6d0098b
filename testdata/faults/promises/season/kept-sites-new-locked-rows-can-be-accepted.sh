# A90. Ben adds guarded rows, and later deletes their site. The curator keeps it, is asked about each, and accepts them.
. "$(dirname "$0")/../../lib.sh"
own_settings
RULES="locked permits,visits.approved" season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, note TEXT); CREATE TABLE permits (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE); CREATE TABLE visits (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE, approved BOOLEAN DEFAULT false); INSERT INTO sites VALUES ('weir', NULL)" ana ben
save ana "UPDATE sites SET note = 'deep'"
edit ben "INSERT INTO permits VALUES (1, 'weir'); INSERT INTO visits VALUES (1, 'weir', true)"
clash ben "DELETE FROM sites"
exits 3 on office review $(waiting)
run on office resolve --ours --table sites
guarded="SELECT (SELECT count(*) FROM permits), count(*) FROM visits WHERE approved"
want "before her answer" "$(ask office "$guarded")" 0,0
run on office conflicts
must on office resolve --theirs; must on office sync -m "The site stays, with Ben's rows"
want "after her answer" "$(ask office "$guarded")" 1,1
