# G128. As I19, but the curator's sync also has a review of something else. Her approval then lands over an edit that she never saw.
# In the control she syncs the review first.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$VISITS; $SITES" ana ben; rules locked visits.approved,sites frozen "visits WHERE approved"; syncs ana ben; empty_stick office ana
clash ben "UPDATE sites SET name = 'pool' WHERE id = 1"; syncs office
exits 3 on office review "$(on office review --list | grep -o '^review/[^ ]*')"; must on office resolve --theirs; must on office commit -m Decided
triggered || syncs office
save office "UPDATE visits SET approved = true WHERE id = 1" stick
save ben "UPDATE birds SET n = 0 WHERE visit = 1"
must on ana sync stick; run on ana sync; must on ana sync stick; run on office sync stick; run on office sync
want "approved visits with birds that she never saw" "$(shared "SELECT count(*) FROM birds JOIN visits v ON v.id = visit WHERE approved AND n = 0")" 0
