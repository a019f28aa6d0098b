# G150. A sync seals a late value, which gives its commit a new hash. The office corrects that work. A backup of the laptop's folder then syncs, and must not undo the corrections.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT); $SITES" ana
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"
triggered || syncs ana
edit ana "INSERT INTO nests VALUES (1, '$SECRET'); UPDATE sites SET name = 'slip' WHERE id = 1"
cp -a ana backup; run on ana sync; syncs office
if ((code == 3)); then run on office review; must on office resolve --theirs; must on office sync -m review; fi # earlier programs held the value
save office "DELETE FROM nests; UPDATE sites SET name = 'weir' WHERE id = 1"
rm -rf ana; mv backup ana; run on ana sync
want "the nests, and the site" "$(shared "SELECT (SELECT count(*) FROM nests) || ' ' || name FROM sites WHERE id = 1")" "0 weir"
