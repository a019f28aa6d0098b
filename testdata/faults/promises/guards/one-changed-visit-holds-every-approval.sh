# G125. A curator approves two visits, and a member has changed one. The other's approval waits too, so a later edit of it lands unasked.
# In the control the member changes no visit.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$VISITS" ana ben; rules locked visits.approved frozen "visits WHERE approved"; syncs ana ben
save ben "$(pick 'UPDATE birds SET n = 0 WHERE visit = 1' "INSERT INTO notes VALUES ('rain')")"
edit office "UPDATE visits SET approved = true"; run on office sync
syncs ana; edit ana "UPDATE birds SET n = 99 WHERE visit = 2"; run on ana sync
want "the visit that nobody had touched" "$(shared "SELECT approved, n FROM visits v JOIN birds ON v.id = visit WHERE visit = 2")" 1,5
