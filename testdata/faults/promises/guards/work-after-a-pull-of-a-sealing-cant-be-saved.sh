# G171. Ana has an unsent phone number, pulls its column's sealing, settles the clash, and works on. Her sync is refused, and says to undo,
# "which keeps their changes". But undo can pass the merge only by merge --abort, which drops all her later commits.
# Right: her later work is saved, at the latest once she has followed the advice. CONTROL=1: she writes no phone number.
. "$(dirname "$0")/../../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT)" ana
sealing="ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"
edit ana "INSERT INTO nests VALUES (1, $(pick "'$SECRET'" NULL))"; save office "$sealing"
run on ana pull
if ((code == 3)); then must on ana resolve --ours; must on ana commit -m merged; fi
edit ana "INSERT INTO notes VALUES ('a week of work')"
run on ana sync
if ((code == 1)); then
  run on ana undo 3
  if refused "abort its merge"; then run on ana undo 2; run on ana merge --abort; run on ana undo; fi
  run on ana sql "$sealing"; run on ana sync -m again
fi
syncs office
for branch in $(waiting); do run on office review --accept "$branch"; run on office sync; done
want "her later work" "$(shared "SELECT count(*) FROM notes WHERE who = 'a week of work'")" 1
