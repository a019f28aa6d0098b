# G173. A curator has an unsent plain value on a side branch, commits its column's sealing on main, and syncs the side branch first.
# Right: that sync is refused, as a new commit of the value would be. CONTROL=1: she syncs main first.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT)" ana
must on office switch -c north; edit office "INSERT INTO nests VALUES (1, '$SECRET')"; must on office switch main
edit office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"
triggered || syncs office
must on office switch north; run on office sync
kept_secret
