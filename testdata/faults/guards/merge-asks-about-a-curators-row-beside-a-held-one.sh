# B141. Ana's new species waits. Tom, a curator, adds one on `north`, where Ben merges main and makes a table. Carla fetches,
# and merges north. Right: she is asked only about the table, since the one new species is a curator's. In the control she syncs first.
. "$(dirname "$0")/lib.sh"
CURATORS=carla@example.org,tom@example.org survey ana ben tom
must tom switch -c north
work tom "INSERT INTO species VALUES ('toad', 'a')"
commit ana "INSERT INTO species VALUES ('frog', 'a')"; held ana sync
must ben fetch; must ben switch north; must ben merge origin/main
work ben "CREATE TABLE notes (id INTEGER PRIMARY KEY)"
if trigger; then must carla fetch; else must carla sync; fi
does carla merge origin/north
want "the tables of the conflict rows" "$(ask carla "SELECT table_name FROM trail_conflicts")" notes
