# I42. A curator has pulled a member's edit of a locked table from a stick, and edits that table too. She then accepts the member's
# edit, which has reached the home by itself. Her sync must land. In the control she has pulled nothing.
. "$(dirname "$0")/lib.sh"
survey "$SITES" ana; rules locked sites; syncs ana; stick office ana
edit ana "UPDATE sites SET name = 'x' WHERE id = 2"; must on ana sync stick
triggered && must on office pull stick
edit office "UPDATE sites SET name = 'y' WHERE id = 1"; run on ana sync
must on office review --accept "$(on office review --list | grep -o '^review/[^ ]*')"; run on office sync
want "the sites" "$(shared "SELECT group_concat(name, ' ') FROM sites")" "y x"
