# G9. Under `hold backlog`, Ben's change to a locked table waits whole. The curator lifts the lock, and runs a plain `review`.
# Right: that leaves it waiting, as it does what a split holds. Control: the lock stays.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (name TEXT PRIMARY KEY); CREATE TABLE other (name TEXT PRIMARY KEY)" ben
rules curators office@example.org locked sites hold backlog
waits ben "INSERT INTO sites VALUES ('ford')"
trigger && { gives 0 office rule locked other; gives 0 office sync -m "Lift the lock"; }
must office review
want "the sites, and why the row waits" "$(ask office "SELECT (SELECT count(*) FROM sites), reason LIKE 'rule locked%' FROM trail_held")" 0,1
