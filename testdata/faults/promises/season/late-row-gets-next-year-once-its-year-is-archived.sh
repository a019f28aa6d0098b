# Y73. The office archives the rows of 2025, and makes 2026 the default. A late row of 2025 lands as one of 2026, unasked.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE covers (plot TEXT PRIMARY KEY, cover INTEGER); INSERT INTO covers VALUES ('p1', 10)" ana
edit ana "INSERT INTO covers VALUES ('p3', 5)"
save office "ALTER TABLE covers ADD year INTEGER DEFAULT 2025"
save office "CREATE TABLE archive AS SELECT * FROM covers; $(pick 'DELETE FROM covers;' '') ALTER TABLE covers ALTER year SET DEFAULT 2026"
run on ana sync; ((code != 3)) || right "it waits"
want "her year" "$(ask ana "SELECT year FROM covers WHERE plot = 'p3'")" 2025
