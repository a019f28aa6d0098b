# Y17: a key goes from INTEGER to TEXT, and site 2 becomes 2a. An addition from before that can never be merged.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (id INTEGER PRIMARY KEY, herons COUNTER); INSERT INTO sites VALUES (1, 10), (2, 20)" ana
save office "ALTER TABLE sites ALTER COLUMN id TYPE TEXT"
save office "UPDATE sites SET id = '$(pick 2a 21)' WHERE id = '2'"
edit ana "UPDATE sites SET herons = herons + 3"
run on ana sync
if [ -n "$(waiting)" ]; then
  run on office review $(waiting)
  ((code != 1)) || { run on ana pull; wrong "the review can't be opened"; }
fi
want "site 1" "$(ask ana "SELECT typeof(id), herons FROM sites WHERE id = '1'")" text,13
