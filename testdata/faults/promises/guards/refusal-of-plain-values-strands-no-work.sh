# G171. Three members have an unsent plain value that undo can't reach without a loss: Ana edited while a merge was open, Ben deleted the
# branch that he merged, and Cy has work on two branches above it. Right: no sync is refused. CONTROL=1: they write no phone numbers.
. "$(dirname "$0")/lib.sh"
survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT)" ana ben cy
phone=$(pick "'$SECRET'" NULL)
edit ana "INSERT INTO nests VALUES (1, $phone)"
must on ben switch -c north; edit ben "INSERT INTO nests VALUES (2, $phone)"; must on ben switch main
must on cy switch -c east; edit cy "INSERT INTO nests VALUES (3, $phone)"
must on cy switch -c west; edit cy "INSERT INTO notes VALUES ('west')"
must on cy switch east; edit cy "INSERT INTO notes VALUES ('east')"
save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"
run on ana pull; ((code != 3)) || must on ana resolve --ours
edit ana "INSERT INTO notes VALUES ('during the merge')"
syncs ben; run on ben merge north
if ((code == 3)); then must on ben resolve --theirs; must on ben commit -m merged; fi
must on ben branch -d north; must on cy fetch
for name in ana ben cy; do
  run on $name sync; ! refused "has been made private" || wrong "the sync of $name is refused"
done
right "all three are saved"
