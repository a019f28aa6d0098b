# I43. A curator corrects a frozen row, and her sync also has a member's commit about a free row of that table. Her own edit waits.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$VISITS" ana; rules frozen "visits WHERE approved"; save office "UPDATE visits SET approved = true WHERE id = 1"; syncs ana
must on ana switch -c north; save ana "$(pick "UPDATE birds SET n = 6 WHERE id = 2" "INSERT INTO notes VALUES ('north')")"
syncs office; must on office merge origin/north
edit office "UPDATE birds SET n = 7 WHERE id = 1"; run on office sync
want "her correction" "$(shared "SELECT n FROM birds WHERE id = 1")" 7
