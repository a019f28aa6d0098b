# G154. A curator locks a table, and merges a side branch before she syncs. A member's edit of it must not land unasked. In the control she syncs first.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" ana
must on ana switch -c north; save ana "UPDATE sites SET name = 'x'"; syncs office
must on office rule locked sites; must on office commit -m lock
triggered || syncs office
run on office merge origin/north; ((code == 3)) && right "she is asked"
run on office sync
want "the locked site" "$(shared "SELECT name FROM sites WHERE id = 1")" weir
