# B81. Ana pushes her work to the branch `trial`, deletes that, and syncs the same commit to `north` on a stick. The home has
# a `north` too. Ben syncs with the stick and then with the home. Right: her row reaches the home's `north`. The control has no `trial`.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY)" ana ben
must on office switch -c north
save office "INSERT INTO sites VALUES (1)"
must on ana switch -c north
edit ana "INSERT INTO sites VALUES (2)"
if triggered; then
  must on ana branch trial
  must on ana push origin trial
  must on ana push --delete origin trial
fi
stick ana ben
does ben sync
must on office sync
want "the sites of north" "$(ask office "SELECT id FROM sites")" "1 2"
