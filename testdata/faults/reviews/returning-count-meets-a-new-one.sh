#!/usr/bin/env bash
# A329. Cy's herons land in a visit, which Ben then deletes. Ana, who has heard of neither, enters herons there too. The visit is kept.
# Right (model-labelled): that is refused, whatever is answered first. After the revert, the two counts clash in one conflict row,
# and each answer gives what it shows. Control: Ana counts newts, and both rows stay.
. "$(dirname "$0")/../lib.sh"
# story NAME TYPE HERS ANSWER SUM
story() {
  echo "== $*"; mkdir "$W/$1"; cd "$W/$1" || exit 2
  start "CREATE TABLE visits (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO visits VALUES (3, NULL); CREATE TABLE other (k INTEGER PRIMARY KEY, v INTEGER); INSERT INTO other VALUES (1, 0);
    CREATE TABLE counts (visit INTEGER REFERENCES visits ON DELETE CASCADE, species TEXT, n $2, PRIMARY KEY (visit, species))" ana ben cy dee
  save cy "INSERT INTO counts VALUES (3, 'heron', 1)"
  must on ben sync; save ben "DELETE FROM visits; UPDATE other SET v = 1"
  [ "$1" != visit-first ] || edit ana "UPDATE visits SET note = 'dry'"
  edit ana "INSERT INTO counts VALUES (3, '$(triggered && echo heron || echo newt)', $3)"
  local curator=office answer=--theirs
  case $1 in
  pull) curator=ana answer=--ours; exits 3 on ana pull ;;
  two-branches) exits 3 on ana sync; clash dee "UPDATE other SET v = 2"; must on office sync; exits 3 on office review ;;
  *) exits 3 on ana sync; must on office sync; exits 3 on office review ;;
  esac
  [ "$1" != visit-first ] || answer+=" --table visits"
  if triggered; then
    refused_then_reverts $curator $answer; curator=office; exits 3 on office review
    [ "$1" != two-branches ] || does office resolve --theirs --table other
    want "the question" "$(ask office "SELECT kind, ours, theirs, their_author FROM trail_conflicts")" "cell,1,$3,ana <ana@example.org>"
    does office resolve "--$4"
  else
    does $curator resolve $answer
  fi
  must on $curator sync -m "Keep the visit"; everyone; everyone
  for name in office ana cy; do
    want "$name's animals" "$(ask $name "SELECT sum(n) FROM counts")" "$(triggered && echo "$5" || echo $((1 + $3)))"
  done
}
story ours INTEGER 2 ours 1
story theirs INTEGER 2 theirs 2
story equal INTEGER 1 add 2
story counter COUNTER 2 add 3
story visit-first INTEGER 2 add 3
story two-branches INTEGER 2 add 3
story pull INTEGER 2 add 3
