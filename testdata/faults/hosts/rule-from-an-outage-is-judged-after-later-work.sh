# In an outage the office locks a table, or revokes Ben, in a sync of three commits. Ben's later edit is one commit, so it is lower.
# Expected: his edit doesn't land, whoever takes the work home, and Ana's lands. Control: the office's sync is one commit.
. "$(dirname "$0")/../lib.sh"
own_settings
for case in "lock ana" "lock office" "revoke ana" "lock ana side"; do
  read -r how carrier side <<<"$case"; W=$D/${case// /-}; mkdir "$W"; cd "$W"
  curated_survey "$COUNTS; CREATE TABLE notes (id INTEGER PRIMARY KEY)"; joined ana ben cy
  must on office remote standby "$W/spare"; syncs ana ben cy; mv host away
  if triggered; then for i in 1 2; do edit office "INSERT INTO notes VALUES ($i)"; done; fi
  if [ "$how" = lock ]; then must on office rule locked counts; else exits '[0-9]' on office members revoke ben@example.org; fi
  exits 9 on office sync standby -m stricter
  edit ben "INSERT INTO counts VALUES (1, 99)"; run on ben sync standby
  if [ -n "$side" ]; then must on cy switch -c trial; edit cy "INSERT INTO notes VALUES (8)"; exits 9 on cy sync standby; fi
  edit ana "INSERT INTO notes VALUES (9)"; mv away host
  does "$carrier" sync; does office sync; does ana sync
  gives ana "SELECT count(*) FROM counts" 0
  gives ana "SELECT max(id) FROM notes" 9
done
