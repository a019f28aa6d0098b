#!/usr/bin/env bash
# The office and Ana each begin a source, so that their merge gives its repeat's table a third ID. The office deletes a test
# and renames that table. Later members must come in, before and after that is synced. In the control Ana syncs first.
. "$(dirname "$0")/../lib.sh"
# download NAME...: ODK's zip, with a household for each member.
download() {
  printf '%s\n' KEY "$@" > h.csv
  echo name,PARENT_KEY,KEY > h-member.csv
  for name; do echo "$name,$name,$name/member[1]" >> h-member.csv; done
  must python3 -m zipfile -c h.zip h.csv h-member.csv
}
start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" ana
download al bo
must on office import --source h h.zip; must on office sync -m first
control && must on ana sync
download al test
must on ana import --source h h.zip; must on ana sync -m first
must on office sync
send office "DELETE FROM h_member WHERE name = 'test'"
must on office sql "ALTER TABLE h_member RENAME TO people"
download al bo test cy
works on office import --source h h.zip
want "people" "$(ask office "SELECT name FROM people")" "al bo cy"
must on office sync -m second; must on ana sync
download al bo test cy di
works on ana import --source h h.zip
want "people after the sync" "$(ask ana "SELECT name FROM people")" "al bo cy di"
must on ana sync -m third
send ana "DROP TABLE people"
download al bo test cy di ed
works on ana import --source h h.zip
grep -q "passed over the repeat member" <<<"$said" || wrong "a repeat that was dropped is not passed over"
