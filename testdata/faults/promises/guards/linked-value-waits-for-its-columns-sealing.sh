# G111. A column's sealing waits, and Ana types a value for it in a linked file. Right: her other work is saved, and the value stays in the
# file until the sealing has landed. It is then sealed. In the control nothing clashes, so the sealing lands at once.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT)" ana
must on ana link "$W/l.sqlite"
triggered && save ana "INSERT INTO nests VALUES (1, '0101')"
edit office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"; run on office sync
syncs ana; edit ana "INSERT INTO notes VALUES ('other work')"
lite l.sqlite "INSERT INTO nests (id, phone) VALUES (2, '$SECRET')"
run on ana sync
want "her other work" "$(shared "SELECT count(*) FROM notes WHERE who = 'other work'")" 1
triggered && { syncs office; run on office review; must on office resolve --theirs; must on office sync -m "Seal it"; }
syncs ana ana office
want "the value" "$(ask office "SELECT reveal(phone) FROM nests WHERE id = 2")" $SECRET
kept_secret
