# Y54. A mistyped default is corrected before it is ever committed. A stale new row lands with the mistyped one.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE counts (plot TEXT PRIMARY KEY); INSERT INTO counts VALUES ('p1')" ana
must on office sql "ALTER TABLE counts ADD year INTEGER DEFAULT $(pick 2052 2025)"
save office "ALTER TABLE counts ALTER year SET DEFAULT 2025; UPDATE counts SET year = 2025"
edit ana "INSERT INTO counts VALUES ('p2')"
run on ana sync; ((code != 3)) || right "it waits"
want "the years" "$(ask ana "SELECT year FROM counts")" "2025 2025"
