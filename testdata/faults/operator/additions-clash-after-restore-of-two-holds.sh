#!/usr/bin/env bash
# Caz adds 1 to a count and edits its row's note, which clashes, and Ben gets that on their stick. The host is backed up. Caz adds 4 and later 64,
# and syncs each time. The backup is restored. Ben adds 16, and takes the stick's work home. The office reviews that, Caz puts back her
# holds, and the office reviews again. Expected: only notes are asked about, and the count is 85. The order of hashes matters, so the story is
# played up to 12 times. CONTROL=1: the backup is not restored.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
add() { must on "$1" sql "UPDATE t SET n = n + $2 WHERE id = 1; ${3:-}"; must on "$1" commit -m "add $2"; }
note() { echo "UPDATE t SET note = '$1'"; }
review() {
  quiet office review $(waiting | grep main.lost)
  for _ in 1 2 3; do quiet office resolve --theirs --where "column_name = 'note'"; quiet office resolve --add; done
  want "clashes of the count" "$(ask office "SELECT base, ours, theirs FROM trail_conflicts")" ""
  quiet office commit -m review
}
story() {
  mkdir host; must as office init office; must on office remote add origin "$W/host"
  send office "CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, note TEXT); INSERT INTO t VALUES (1, 0, ''), (2, 0, '')"; cloned ben caz
  for n in ben caz; do must on $n remote add stick "$W/stick"; done
  send office "$(note office) WHERE id = 1"
  add caz 1 "$(note caz)"; must on caz sync stick; must on ben sync stick
  cp -a host backup
  add caz 4; add ben 16 "$(note ben) WHERE id = 1"; quiet caz sync
  add caz 64 "$(note 'caz again')"; quiet caz sync
  control || { rm -r host; cp -a backup host; }
  quiet ben sync; review
  quiet caz remote recover; quiet caz sync; quiet office sync
  for _ in 1 2 3; do review; quiet office sync; done
  want "the count" "$(ask office "SELECT n FROM t WHERE id = 1")" 85
}
for try in $(seq 12); do
  (W=$W/$try; mkdir "$W"; cd "$W" || exit 2; story; exit 0) || exit
  ((SECONDS < 40)) || break
done
