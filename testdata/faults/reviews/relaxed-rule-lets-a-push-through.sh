# G9. Under `hold backlog`, Ben's change to a locked table waits whole. The curator lifts the lock. Ben pulls and pushes.
# Right: his change is not on `main` until she has accepted it, and then it is. Control: the lock stays.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (name TEXT PRIMARY KEY); CREATE TABLE other (name TEXT PRIMARY KEY)" ben
set_rules curators office@example.org locked sites hold backlog
clash ben "INSERT INTO sites VALUES ('ford')"
triggered && { must on office rule locked other; must on office sync -m "Lift the lock"; }
must on ben pull; quiet ben push; step office sync
want "the sites after his push" "$(ask office "SELECT count(*) FROM sites")" 0
does office review --accept $(branches office); must on office sync; must on ben sync
want "the sites once it is accepted" "$(ask ben "SELECT count(*) FROM sites")" 1
