#!/usr/bin/env bash
# A rule holds a night's sync, or all of it waits, and a curator turns it down. The next download must bring what was turned
# down, and not the test that was deleted. In the control she accepts the sync.
. "$(dirname "$0")/../lib.sh"
night() { must on server sync; works on server import --source h h.csv; exits "$1" on server sync -m night; }
begin() {
  cd "$(mktemp -d -p "$W")" || exit 2
  start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" server
  printf '%s\n' n,KEY 1,a 2,b > h.csv; night 0; must on office sync
}
reject() { must on office review --reject "$(waiting)" -m no; }
answer() { exits 3 on office review "$(waiting)"; must on office resolve "--${1:-ours}"; must on office sync -m review; }
# decide HOW ROWS
decide() {
  if control; then answer theirs; else $1; fi
  must on office sync; send office "DELETE FROM trail_rules; DELETE FROM h WHERE KEY = 'test'"
  night 0
  want "after $1" "$(ask server "SELECT * FROM h")" "$2"
}
rule() { must on office rule "$@"; must on office sync -m rule; }
for how in reject answer; do
  begin; rule curators office@example.org; rule most-rows 1
  printf '%s\n' n,KEY 10,a 20,b 3,c 0,test > h.csv; night 3
  decide $how "10,a 20,b 3,c"

  begin; rule curators office@example.org; rule locked h
  printf '%s\n' n,KEY 1,a 2,b 3,c > h.csv; night 3
  decide $how "1,a 2,b 3,c"

  begin; rule curators office@example.org; rule locked h
  printf '%s\n' n,KEY,note 1,a, 2,b, 3,c,new > h.csv; night 3
  decide $how "1,a, 2,b, 3,c,new"
done

begin; rule most-rows 100
printf '%s\n' n,KEY 1,a 2,b 0,test > h.csv
must on office import --source h h.csv; send office "DELETE FROM h WHERE KEY = 'test'"
echo 3,c >> h.csv
must on server import --source h h.csv; exits 3 on server sync -m night
decide reject "1,a 2,b 3,c"
