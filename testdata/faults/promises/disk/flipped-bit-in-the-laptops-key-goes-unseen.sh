# E20. One bit of signing-key.json flips. The reader's reveal then gives NULL with exit 0, and verify says ok.
# Right: the value, or an error that names the damage.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE notes (note TEXT PRIMARY KEY)"
must on office readers add staff office@example.org --spare "$W/spare"
save office "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone PRIVATE(staff)); INSERT INTO nests VALUES (1, 'p123')"
! triggered || must python3 -c 'import re, sys; f = open(sys.argv[1], "r+b"); digit = re.search(b"[0-9]", f.read()); f.seek(digit.start()); f.write(bytes([digit[0][0] ^ 1]))' \
  "$(find settings/office -name signing-key.json)"
run on office verify
refused 'signing.key' && right "verify names it"
want "the phone" "$(ask office "SELECT reveal(phone) FROM nests")" p123
