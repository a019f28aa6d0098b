# Y58. In 2026 the column year is dropped by mistake, and a row is entered. The revert makes that a row of 2025.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE counts (plot TEXT PRIMARY KEY, year INTEGER DEFAULT $(pick 2025 2026)); INSERT INTO counts VALUES ('p1', 2025)"
save office "ALTER TABLE counts ALTER year SET DEFAULT 2026; INSERT INTO counts (plot) VALUES ('p2')"
save office "ALTER TABLE counts DROP year"
save office "INSERT INTO counts VALUES ('p3')"
run on office revert HEAD~1; ((code != 3)) || right "it asks"
want "the years" "$(ask office "SELECT year FROM counts")" "2025 2026 2026"
