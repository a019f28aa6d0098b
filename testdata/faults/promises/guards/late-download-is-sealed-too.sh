# Cav57. Two downloads of a source are committed before the laptop hears that a column is private. A commit also keeps the download's own rows.
. "$(dirname "$0")/lib.sh"
survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT, eggs INTEGER)" ana; reader ana
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"
triggered || syncs ana
night() { printf 'id,phone,eggs\n1,%s,%s\n' "$SECRET" "$1" >nests.csv; must on ana import nests "$W/nests.csv" --source form; must on ana commit -m night; }
night 1; night 2; syncs ana; night 3; syncs ana office
want "the nest" "$(ask office "SELECT reveal(phone) || eggs FROM nests")" "${SECRET}3"
kept_secret
