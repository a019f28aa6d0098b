# B81. Ana pushes her work to the branch `trial`, deletes that, and syncs the same commit to `north` on a stick. The home has
# a `north` too. Ben syncs with the stick and then with the home. Right: her row reaches the home's `north`. The control has no `trial`.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY)" ana ben
gives 0 office switch -c north
lands office "INSERT INTO sites VALUES (1)"
gives 0 ana switch -c north
edit ana "INSERT INTO sites VALUES (2)"
if trigger; then
  gives 0 ana branch trial
  gives 0 ana push origin trial
  gives 0 ana push --delete origin trial
fi
stick ana ben
must ben sync
gives 0 office sync
want "the sites of north" "$(ask office "SELECT id FROM sites")" "1 2"
