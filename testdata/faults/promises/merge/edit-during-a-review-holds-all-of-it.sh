# V27. A colleague edits a settled cell before the curator has synced her review. Right: her answer about another row lands.
# Control: he edits a third row.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, ''), (2, ''), (3, '')" ana ben cy
save office "UPDATE t SET v = 'office'"
clash ana "UPDATE t SET v = 'ana' WHERE id = 1"
clash ben "UPDATE t SET v = 'ben' WHERE id = 2"
exits 3 on office review; must on office resolve --theirs; must on office commit -m review
must on cy sync; save cy "UPDATE t SET v = 'cy' WHERE id = $(pick 1 3)"
run on office sync; must on cy sync
want "Ben's row" "$(ask cy "SELECT v FROM t WHERE id = 2")" ben
