# Ana can't reach the home, where the office makes a column private. Her plain value lies on the standby.
# Expected: nobody takes it home unasked, syncs say so, and --send-plain does. Control: the column stays as it is.
. "$(dirname "$0")/../lib.sh"
own_settings
private_survey "CREATE TABLE nests (id INTEGER PRIMARY KEY, phone TEXT)" ana ben
must on office remote standby "$W/spare"; syncs ana ben
edit ana "INSERT INTO nests VALUES (1, '$SECRET')"; exits 9 on ana sync standby
mv spare away
control || save office "ALTER TABLE nests ALTER COLUMN phone TYPE PRIVATE(office)"
mv away spare
does ben sync
if triggered; then
  grep -q send-plain <<<"$said" || wrong "the sync doesn't tell of the work that stays"
  does office gc --remote
  gives office "SELECT count(*) FROM nests" 0
  look_as_stranger; ! grep -rqaF $SECRET stranger || wrong "a stranger has the value"
  does ben sync --send-plain
fi
look; want "the rows, landed or waiting" "$(anywhere "SELECT id FROM nests")" 1
