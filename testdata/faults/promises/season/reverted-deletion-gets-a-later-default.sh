# Y18: a row of 2025 that a revert brings back comes as a row of 2026, since the default has moved on.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER); INSERT INTO covers VALUES ('p1', 10), ('p2', 20)" ana
save office "ALTER TABLE covers ADD COLUMN year INTEGER DEFAULT 2025"
edit ana "DELETE FROM covers WHERE plot = 'p1'"; slip=$(ask ana "SELECT commit_hash FROM trail_log LIMIT 1")
given "p1 in the survey" "$(ask office "SELECT year FROM covers WHERE plot = 'p1'")" 2025
must on ana sync; must on office sync
if triggered; then save office "ALTER TABLE covers ALTER COLUMN year SET DEFAULT 2026"; fi
run on office revert "$slip"; ((code != 3)) || right "it asks"
want "the covers" "$(ask office "SELECT * FROM covers")" "p1,10,2025 p2,20,2025"
