#!/usr/bin/env bash
# Lou merges main into lab, and her sync there clashes and is rejected under 0.4.0 ($OLD4). The office merges lab into main, and keeps main's work.
# Ana has never touched lab or the table c. Meanwhile she settled a clash of her own, in t, by a pull. Her sync must land.
# CONTROL=1: Lou doesn't merge main first.
. "$(dirname "$0")/../lib.sh"
new=$T T=${OLD4:?give a build of 7b87ae2c}
start "CREATE TABLE t (id INTEGER PRIMARY KEY, m INTEGER); INSERT INTO t VALUES (1, 1), (2, 2);
  CREATE TABLE c (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO c VALUES (1, 'old')" lou max ana bob
quiet office branch lab; quiet office push origin lab || exit 2
for n in lou max; do quiet $n fetch; quiet $n switch lab || exit 2; done
work office "UPDATE t SET m = 20 WHERE id = 2"
work max "UPDATE c SET v = 'max'"
quiet lou sql "UPDATE c SET v = 'lou'"; quiet lou commit -m Lou; quiet lou fetch
[ -n "$CONTROL" ] || quiet lou merge origin/main || exit 2
quiet lou sync; [ $? = 3 ] || exit 2

quiet ana sync; quiet ana sql "UPDATE t SET m = 11 WHERE id = 1"; quiet ana commit -m Ana
work bob "UPDATE t SET m = 12 WHERE id = 1"
quiet ana pull; quiet ana resolve --ours; quiet ana commit -m Settled || exit 2

quiet max sync; quiet max review --reject "$(on max review --list | grep -o '^review/[^ ]*')" -m No || exit 2
T=$new; quiet office sync; quiet office merge origin/lab; quiet office resolve --ours; quiet office sync -m Lab || exit 2
on ana sync; code=$?
quiet office sync
want "what waits" "$(ask office "SELECT table_name, held, author FROM trail_held")" ""
want "Ana's exit code" $code 0
