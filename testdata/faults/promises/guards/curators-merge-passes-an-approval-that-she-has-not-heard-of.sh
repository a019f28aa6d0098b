# G153. A curator's merge asks about one frozen bird. A colleague has just approved the visit of another. In the control she is asked nothing.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$VISITS; UPDATE visits SET approved = true WHERE id = 1" ana tom
rules curators office@example.org,tom@example.org frozen "visits WHERE approved"; syncs ana tom
must on ana switch -c north; save ana "UPDATE birds SET n = 99 WHERE id >= $(pick 1 2)"; syncs office
save tom "UPDATE visits SET approved = true WHERE id = 2"
run on office merge origin/north
((code != 3)) || must on office resolve --theirs
run on office sync -m merged
want "the second bird" "$(shared "SELECT n FROM birds WHERE id = 2")" 5
