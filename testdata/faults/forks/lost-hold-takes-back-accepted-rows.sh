#!/usr/bin/env bash
# Caz makes two changes in a locked table, and Ben has the first from their stick. Both are held, and the host is restored. Ben takes
# the first home, where the office accepts it. Caz's laptop then puts her hold back, and the office takes all that waits.
# Right: the accepted change stays until the office answers a conflict row, and in the end each change is there once.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
traps() { quiet office sync; ask office "SELECT id, place, n FROM traps ORDER BY id"; }
# Her commits are held one after the other, or as a single sync if she has forgotten the stick.
# story FIRST SECOND ANSWER BETWEEN END: ANSWER is the side that the office takes in the fork.
story() {
  curated_survey "CREATE TABLE traps (id INTEGER PRIMARY KEY, place TEXT, n COUNTER); INSERT INTO traps VALUES (1, 'weir', 10)"
  must on office rule locked traps; must on office sync -m rules; cloned ben caz
  for n in ben caz; do must on $n remote add stick "$W/stick"; done
  must on caz sql "$1"; must on caz sync stick -m first; must on ben sync stick
  cp -a host backup
  [ "$holds" = chained ] || must on caz remote remove stick --force
  must on caz sql "$2"; quiet caz sync -m second
  rm -r host; cp -a backup host
  quiet ben sync; quiet office sync; must on office review --accept $(waiting); must on office sync -m review
  must on caz remote recover; quiet caz sync
  want "$holds, $1, $2: once the hold is back" "$(traps)" "$4"
  if waiting | grep -q main.lost; then quiet office review --accept review/main.lost; quiet office resolve "--$3"; must on office sync -m fork; fi
  quiet office review --accept $(waiting); quiet office resolve --add; quiet office resolve --theirs; must on office sync -m review
  want "$holds, $1, $2: in the end, after $3" "$(traps)" "$5"
}
play() { (W=$(mktemp -d "$W/story.XXXX"); cd "$W" && story "$@") || bad=1; }
bad=0
for way in "chained ours" "single theirs"; do
  read -r holds side <<<"$way"
  play "UPDATE traps SET n = n + 1" "UPDATE traps SET n = n + 4" $side 1,weir,11 1,weir,15
  play "UPDATE traps SET n = n + 1" "UPDATE traps SET id = 3" $side 1,weir,11 3,weir,11
  play "UPDATE traps SET n = n + 1" "INSERT INTO traps VALUES (2, 'ford', 0)" $side 1,weir,11 "1,weir,11 2,ford,0"
  play "UPDATE traps SET place = 'mill'" "UPDATE traps SET id = 3" $side 1,mill,10 3,mill,10
  play "UPDATE traps SET id = 2" "DELETE FROM traps" $side 2,weir,10 ""
  play "INSERT INTO traps VALUES (2, 'ford', 1)" "UPDATE traps SET n = n + 4 WHERE id = 2" $side "1,weir,10 2,ford,1" "1,weir,10 2,ford,5"
  play "DELETE FROM traps" "INSERT INTO traps VALUES (2, 'ford', 0)" $side "" 2,ford,0
done
exit $bad
