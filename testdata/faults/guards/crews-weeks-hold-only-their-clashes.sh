#!/usr/bin/env bash
# Y6, Y7, Y11. Seeded weeks of a crew, who write over each other's notes, add to the traps, and visit new sites in a locked table, while Carla
# edits the same traps. Right: every plain visit lands unasked, and once she has taken all that waits, every row and addition is there once.
# It plays the weeks 1 and 11, and SEED picks another. Control: Carla edits nothing.
if [ -z "${SEED:-}" ]; then
  for week in 1 11; do echo "week $week"; SEED=$week bash "$0" "$@" || exit; done
  exit 0
fi
. "$(dirname "$0")/../lib.sh"
own_logins
seed=$SEED; crew=(ana ben mal); total=0 visits=0 finds=0
roll() { seed=$(((seed * 1103515245 + 12345) % 2147483648)); die=$((seed / 65536 % $1)); }
guarded_survey ana ben mal
save carla "CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO traps VALUES (0, 0, ''), (1, 0, '');
  CREATE TABLE finds (id INTEGER PRIMARY KEY, species TEXT REFERENCES species)"
for n in "${crew[@]}"; do must on $n sync; done; stick "${crew[@]}"
triggered && save carla "UPDATE traps SET note = 'dry', n = n + 1000" && total=2000
for day in $(seq 12); do
  roll 3; who=${crew[die]}; roll 2; trap=$die; roll 5
  case $die in
  0 | 1) sql="UPDATE traps SET note = 'day $day', n = n + $day WHERE id = $trap"; total=$((total + day)) ;;
  2) sql="UPDATE traps SET n = n + $day WHERE id = $trap"; total=$((total + day)) ;;
  3) sql="INSERT INTO species VALUES ('z$day', '')" ;;
  4) sql="INSERT INTO finds SELECT $day, max(name) FROM species"; finds=$((finds + 1)) ;;
  esac
  must on $who sync stick; edit $who "$sql; INSERT INTO visits VALUES ('day $day')"; must on $who sync stick; visits=$((visits + 1))
  roll 4; ((die > 0)) || { cp -r $who unheard; does $who sync >/dev/null; rm -rf $who; mv unheard $who; }
done
must on ana sync stick; does ana sync; must on carla sync
want "the visits that landed" "$(ask carla "SELECT count(*) FROM visits WHERE what LIKE 'day%'")" $visits
for _ in $(seq 12); do
  read -ra branches <<<"$(reviews carla)"; ((${#branches[@]} > 0)) || break
  roll ${#branches[@]}; does carla review "${branches[die]}"
  for _ in 1 2 3; do
    [ "$(ask carla "SELECT count(*) FROM trail_conflicts WHERE column_name = 'n'")" = 0 ] || { on carla conflicts; wrong "additions clash"; }
    quiet carla resolve --theirs
  done
  does carla sync -m review
done
look_fresh; want "the total, the finds and what waits" "$(ask fresh "SELECT sum(n), (SELECT count(*) FROM finds), (SELECT count(*) FROM trail_held) FROM traps")" $total,$finds,0
does fresh verify --merges; unsuspected carla
