# G9. Under `hold backlog`, Ben's change to a locked table waits whole. The curator lifts the lock. Ben pulls and pushes.
# Right: his change is not on `main` until she has accepted it, and then it is. Control: the lock stays.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (name TEXT PRIMARY KEY); CREATE TABLE other (name TEXT PRIMARY KEY)" ben
rules curators office@example.org locked sites hold backlog
waits ben "INSERT INTO sites VALUES ('ford')"
trigger && { gives 0 office rule locked other; gives 0 office sync -m "Lift the lock"; }
gives 0 ben pull; quiet ben push; step office sync
want "the sites after his push" "$(ask office "SELECT count(*) FROM sites")" 0
must office review --accept $(branches office); gives 0 office sync; gives 0 ben sync
want "the sites once it is accepted" "$(ask ben "SELECT count(*) FROM sites")" 1
