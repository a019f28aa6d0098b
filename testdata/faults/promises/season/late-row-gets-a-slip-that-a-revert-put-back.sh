# Y140. A mistyped default is corrected while one row is deleted, and a revert puts that row back with the slip. Ana's late row gets the slip unasked. The control has no revert.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, n INTEGER); INSERT INTO covers VALUES ('p1', 10), ('p2', 20)" ana
save office "ALTER TABLE covers ADD year INTEGER DEFAULT 2052"
save office "DELETE FROM covers WHERE plot = 'p1'"
deletion=$(ask office "SELECT commit_hash FROM trail_log LIMIT 1")
save office "UPDATE covers SET year = 2025; ALTER TABLE covers ALTER year SET DEFAULT 2025"
if triggered; then must on office revert "$deletion"; must on office sync; fi
edit ana "INSERT INTO covers VALUES ('p3', 30)"
run on ana sync; ((code != 3)) || right "it waits"
want "her sync's exit code, and her row's year" "$code $(ask ana "SELECT year FROM covers WHERE plot = 'p3'")" "0 2025"
