# Cav57. An export and a linked file rest on a commit that its sync then writes again, to seal a value. Their later edits must still come in.
. "$(dirname "$0")/lib.sh"
survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT, eggs INTEGER, chicks INTEGER)" ana
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"
triggered || syncs ana
edit ana "INSERT INTO nests VALUES (1, '$SECRET', 1, 1)"
must on ana export nests "$W/nests.csv"; must on ana link "$W/field.sqlite"; syncs ana
sed -i 's/,1,1/,2,1/' nests.csv; must on ana import nests "$W/nests.csv" --update; must on ana sync -m Eggs
sqlite3 field.sqlite "UPDATE nests SET chicks = 3"; syncs ana office
want "the nest" "$(ask office "SELECT reveal(phone) || eggs || chicks FROM nests")" "${SECRET}23"
kept_secret
