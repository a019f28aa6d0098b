# Y31: a column is dropped by a slip, and a key is corrected. No side of the revert has both the new key and the value.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY, river TEXT, depth INTEGER); INSERT INTO sites VALUES ('wier', NULL, 3)"
edit office "ALTER TABLE sites DROP COLUMN depth"; slip=$(ask office "SELECT commit_hash FROM trail_log LIMIT 1")
save office "UPDATE sites SET $(pick code river) = 'weir'"
run on office revert "$slip"
if ((code == 3)); then run on office conflicts; run on office resolve --ours; fi
want "the site" "$(ask office "SELECT 'weir' IN (code, river), depth FROM sites")" 1,3
