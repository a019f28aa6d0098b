# G154. A curator approves a visit, and merges a side branch before she syncs. A member's edit under that visit must not land unasked. In the control she syncs first.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$VISITS" ana; rules frozen "visits WHERE approved"; syncs ana
must on ana switch -c north; save ana "UPDATE birds SET n = 99 WHERE id = 1"; syncs office
edit office "UPDATE visits SET approved = true WHERE id = 1"
triggered || syncs office
run on office merge origin/north; ((code == 3)) && right "she is asked"
run on office sync
want "approved visits with the unseen count" "$(shared "SELECT count(*) FROM visits v JOIN birds b ON visit = v.id WHERE approved AND n = 99")" 0
