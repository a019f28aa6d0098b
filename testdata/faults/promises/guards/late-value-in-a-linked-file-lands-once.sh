# Ana's linked file has a late value and an addition, which she commits. She then edits the file again.
# Right: all lands once and sealed, and so does the file's next edit. CONTROL=1: she has heard of the private column.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT, eggs COUNTER); INSERT INTO nests VALUES (1, NULL, 2), (9, NULL, 0)" ana
must on ana link "$W/l.sqlite"
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office); UPDATE nests SET eggs = eggs + 100 WHERE id = 9"
triggered || syncs ana
lite l.sqlite "INSERT INTO nests (id, phone, eggs) VALUES (2, '$SECRET', 0); UPDATE nests SET eggs = eggs + 3 WHERE id = 1"
must on ana commit -m file
lite l.sqlite "INSERT INTO nests (id, phone, eggs) VALUES (3, '${SECRET}b', 10)"
syncs ana ana office
want "the nests" "$(ask office "SELECT ifnull(reveal(phone), '-') || eggs FROM nests")" "-5 ${SECRET}0 ${SECRET}b10 -100"
lite l.sqlite "UPDATE nests SET eggs = eggs + 20 WHERE id = 1"; syncs ana office
want "the eggs" "$(ask office "SELECT sum(eggs) FROM nests")" 135
kept_secret
