# Y54. A required column is added with a placeholder, filled, and its default dropped, all in one commit. A stale new row lands with the placeholder.
. "$(dirname "$0")/../../lib.sh"
own_settings
season_survey "CREATE TABLE sites (code TEXT PRIMARY KEY); INSERT INTO sites VALUES ('s1')" ana
save office "ALTER TABLE sites ADD depth INTEGER $(pick 'NOT NULL DEFAULT 0' ''); UPDATE sites SET depth = 12;
  ALTER TABLE sites ALTER depth $(pick 'DROP DEFAULT' 'SET NOT NULL')"
edit ana "INSERT INTO sites VALUES ('s2')"
run on ana sync; ((code != 3)) || right "her row waits for its depth"
must on office sync
wrong "a depth that nobody gave has landed: $(ask office "SELECT * FROM sites")"
