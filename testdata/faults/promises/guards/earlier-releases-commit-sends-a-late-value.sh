# Cav57. A plain value is committed with 0.5.0 ($OLD5), and first synced after the upgrade. Its column has become private meanwhile.
. "$(dirname "$0")/lib.sh"
[ -x "${OLD5:-}" ] || broke "OLD5 must name a build of edda767b"
tested=$T; T=$OLD5
survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT)" ana
triggered || T=$tested
edit ana "INSERT INTO nests VALUES (1, '$SECRET')"
T=$tested
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"; run on ana sync
kept_secret
