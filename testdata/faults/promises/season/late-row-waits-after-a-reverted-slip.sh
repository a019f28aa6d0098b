# Y123. A table is emptied by a slip and put back, and the default year changes later. Ana's late row waits, though every row has the first default. The control has no slip.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, n COUNTER, remark TEXT); INSERT INTO covers VALUES ('p1', 10, 'a'), ('p2', 20, 'b')" ana
save office "ALTER TABLE covers ADD year INTEGER DEFAULT 2025"
if triggered; then save office "DELETE FROM covers"; must on office revert HEAD; fi
save office "ALTER TABLE covers ALTER year SET DEFAULT 2026"
edit ana "INSERT INTO covers VALUES ('p3', 5, 'c')"
run on ana sync
want "her sync's exit code, and her row's year" "$code $(ask ana "SELECT year FROM covers WHERE plot = 'p3'")" "0 2025"
