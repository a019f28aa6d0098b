# G129. A value is committed on a side branch, and not sent. The laptop then syncs main, where that column has become private.
# The branch's sync still uploads the plain value, with no word. In the control the value is written after the sync of main.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT)" ana; must on ana switch -c north
nest="INSERT INTO nests VALUES (1, '$SECRET')"
triggered && edit ana "$nest"
must on ana switch main; save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"; syncs ana
triggered || save ana "$nest"
must on ana switch north; run on ana sync
kept_secret
