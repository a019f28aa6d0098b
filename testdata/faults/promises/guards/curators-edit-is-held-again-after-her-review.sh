# I42. A curator accepts a member's edit of a locked table, and edits another row there. Before she syncs, the member's next edit joins
# the branch that she has reviewed. Her own edit must land all the same. In the control the member makes no second edit.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "$SITES" ana; rules locked sites; syncs ana; empty_stick office ana
edit ana "UPDATE sites SET name = 'x' WHERE id = 2"; must on ana sync stick; must on office sync stick; run on office sync
must on office review --accept "$(on office review --list | grep -o '^review/[^ ]*')"
edit office "UPDATE sites SET name = 'y' WHERE id = 1"
triggered && { edit ana "UPDATE sites SET name = 'z' WHERE id = 2"; run on ana sync; }
run on office sync
want "her edit" "$(shared "SELECT name FROM sites WHERE id = 1")" y
