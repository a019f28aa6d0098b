# G153. A curator fetches a colleague's new lock, and merges a side branch that breaks it. Her own main lacks it. In the control she syncs first.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" ana tom; rules curators office@example.org,tom@example.org; syncs ana tom
must on ana switch -c north; save ana "UPDATE sites SET name = 'x'"; save office "INSERT INTO notes VALUES ('office')"
must on tom rule locked sites; must on tom sync -m lock
must on office "$(pick fetch sync)"
run on office merge origin/north; ((code == 3)) && right "she is asked"
run on office sync
want "the locked site" "$(shared "SELECT name FROM sites WHERE id = 1")" weir
