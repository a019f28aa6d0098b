# B141. Ana's new species waits. Tom, a curator, adds one on `north`, where Ben merges main and makes a table. Carla fetches,
# and merges north. Right: she is asked only about the table, since the one new species is a curator's. In the control she syncs first.
. "$(dirname "$0")/../lib.sh"
own_logins
CURATORS=carla@example.org,tom@example.org guarded_survey ana ben tom
must on tom switch -c north
save tom "INSERT INTO species VALUES ('toad', 'a')"
edit ana "INSERT INTO species VALUES ('frog', 'a')"; exits 3 on ana sync
must on ben fetch; must on ben switch north; must on ben merge origin/main
save ben "CREATE TABLE notes (id INTEGER PRIMARY KEY)"
if triggered; then must on carla fetch; else must on carla sync; fi
does carla merge origin/north
want "the tables of the conflict rows" "$(ask carla "SELECT table_name FROM trail_conflicts")" notes
