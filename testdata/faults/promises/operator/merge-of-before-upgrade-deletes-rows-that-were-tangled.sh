# T60. An open review of 0.5.0 has one edit by hand and no answer. Ana's new plots were in a tangle there, and are in none after the upgrade.
# Right: merging before-upgrade brings just that edit. Wrong: it deletes her plots too. In the control they were never tangled.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
T=$OLD5
start "CREATE TABLE plots (year INTEGER, plot INTEGER, cover INTEGER, PRIMARY KEY (year, plot)); CREATE TABLE notes (note TEXT PRIMARY KEY);
  INSERT INTO plots VALUES (2025, 1, 10), (2025, 2, 20), (2025, 3, 30)" ana ben
rules
save ben "UPDATE plots SET cover = 31 WHERE plot = 3"
edit ana "INSERT INTO plots $(pick "SELECT 2026, plot, NULL FROM plots WHERE plot < 3" "VALUES (2026, 1, NULL), (2026, 2, NULL)")"
edit ana "UPDATE plots SET cover = 40 + plot WHERE year = 2026"
clash ana "DELETE FROM plots WHERE year = 2025 AND plot = 3"
exits 3 on office review
must on office sql "INSERT INTO notes VALUES ('plot 3 stays')"
new
must on office resolve --ours; must on office sync -m "Plot 3 stays"
covers="SELECT cover FROM plots ORDER BY year, plot"
given "the covers after the review" "$(ask office "$covers")" "10 20 31 41 42"
run on office merge before-upgrade
((code != 3)) || right "it asks"
must on office sync; must on ana sync
want "the edit by hand" "$(ask ana "SELECT note FROM notes")" "plot 3 stays"
want "the covers" "$(ask ana "$covers")" "10 20 31 41 42"
