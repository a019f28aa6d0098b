# Cav57. A commit has a plain value and adds to a count. Its sync seals the value, and a backup of the folder then syncs the same commit.
# Neither may send the value, and the count must not get the addition twice. In the control the laptop had heard of the sealing.
. "$(dirname "$0")/lib.sh"
survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT, eggs COUNTER); INSERT INTO nests VALUES (1, NULL, 5)" ana
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"
triggered || syncs ana
edit ana "INSERT INTO nests VALUES (2, '$SECRET', 3); UPDATE nests SET eggs = eggs + 1 WHERE id = 1"
cp -a ana backup; syncs ana; save ana "UPDATE nests SET eggs = eggs + 10 WHERE id = 1"
rm -rf ana; mv backup ana; run on ana sync
want "the eggs" "$(shared "SELECT sum(eggs) FROM nests")" 19
kept_secret
