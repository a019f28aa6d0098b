# T90. One bit flips in signing-key.json outside its digits, so that it is no JSON. reveal then gives NULL with exit 0, and verify says ok.
# Right: the value, or an error that names the damage. CONTROL=1: the file is whole.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE notes (note TEXT PRIMARY KEY)"
must on office readers add staff office@example.org --spare "$W/spare"
save office "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone PRIVATE(staff)); INSERT INTO nests VALUES (1, 'p123')"
! triggered || must sed -i 's/{/z/' "$(find settings/office -name signing-key.json)"
run on office verify
refused 'signing.key' && right "verify names it"
want "the phone" "$(ask office "SELECT reveal(phone) FROM nests")" p123
