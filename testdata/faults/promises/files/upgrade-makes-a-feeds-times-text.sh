# F30. Under 0.5.0 a feed took times with an offset into a TIMESTAMP. The same download now makes the column TEXT, in two spellings.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
new=$T; T=$OLD5
alone
lines h.csv start,KEY 2026-03-01T10:00:00.000Z,uuid:a 2026-03-01T02:00:00.000Z,uuid:b
load --source h h.csv
echo "2026-04-01T10:00:00.000$(pick +01:00 Z),uuid:c" >>h.csv
load --source h h.csv
edit office "UPDATE h SET start = '2026-03-01 14:00' WHERE KEY = 'uuid:b'"
T=$new
imports_or_asks 'start' office --source h h.csv
want "the visits in order of time" "$(ask office "SELECT KEY FROM h ORDER BY start")" "uuid:a uuid:b uuid:c"
