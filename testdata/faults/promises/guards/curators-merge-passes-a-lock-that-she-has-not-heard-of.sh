# G153. A curator's merge asks about one locked table. A colleague has just locked another, whose change must wait too. In the control she is asked nothing.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES; $VISITS" ana tom; rules curators office@example.org,tom@example.org locked sites; syncs ana tom
must on ana switch -c north; save ana "UPDATE birds SET n = 99; $(pick "UPDATE sites SET name = 'x'" "")"; syncs office
must on tom rule locked sites,birds; must on tom sync -m lock
run on office merge origin/north
((code != 3)) || must on office resolve --theirs --table sites
run on office sync -m merged
want "the locked birds" "$(shared "SELECT max(n) FROM birds")" 5
