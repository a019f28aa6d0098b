# Merges, held work and its review.

# asked NAME [CONDITION], held NAME [CONDITION]: is there such a conflict row, or such a held row?
asked() { [ "$(ask "$1" "SELECT count(*) > 0 FROM trail_conflicts WHERE ${2:-1}")" = 1 ]; }
held() { [ "$(ask "$1" "SELECT count(*) > 0 FROM trail_held WHERE ${2:-1}")" = 1 ]; }
conflicts() { on "$1" sql --format csv "SELECT table_name, row_key, column_name, kind, base, ours, theirs FROM trail_conflicts" | cut -c1-400; }
waiting() { on office review --list | grep -o '^review/[^ ]*'; }
# rescued NAME: fetches, and names the branches of work that has no sure place.
rescued() { on "$1" review --list | grep -o '^rescued/[^ ]*'; }
# branches NAME [ARGS]: fetches, and names the review branches that wait for that laptop's branch.
branches() { on "$1" review --list "${@:2}" 2>/dev/null | grep -o '^review/[^ ]*'; }

# meet NAME QUERY: NAME syncs its commits. It returns 0 if they land, and 1 if work waits. The query must then give what
# the shared branch had before (or $also), and a review must have conflict rows. Any other end of the sync is wrong.
meet() {
  local out code before
  rm -rf curator; q "$T" clone "$PWD/host" curator || broke clone
  before=$(ask curator "$2" 2>/dev/null)
  out=$(on "$1" sync 2>&1); code=$?
  [ $code = 0 ] || [ $code = 3 ] || wrong "$1's sync exits $code: $out"
  quiet curator sync || wrong "the next sync fails: $(on curator sync 2>&1)"
  [ $code = 0 ] && return 0
  echo "$1's work waits"
  [ "$(ask curator "$2" 2>/dev/null)" = "$before" ] || gives curator "$2" "$before" "${also-$before}"
  quiet curator review; [ $? = 3 ] && asked curator || wrong "work waits, but its review has no conflict row"
  return 1
}
# NAME syncs. Its work must land and give the answer, may do that or wait, or must wait.
lands_with() { meet "$1" "$2" || wrong "this needs no review"; gives curator "$2" "$3"; }
lands_or_waits() { if also=$3 meet "$1" "$2"; then gives curator "$2" "$3"; fi; }
has_to_wait() { if meet "$1" "$2"; then wrong "no conflict row, and $2 gives '$(ask curator "$2")'"; fi; }

# settle SIDE: the office reviews all that waits, for one side.
settle() { quiet office review; for _ in 1 2 3; do quiet office resolve "--$1"; done; quiet office sync -m review; }
# finish NAME SIDE: answers all that is open for one side.
finish() { for _ in 1 2 3 4 5; do asked "$1" || return 0; does "$1" resolve "--$2"; done; wrong "resolve --$2 does not end the merge"; }
# decide SIDE: the office reviews all that waits, takes one side, and syncs.
decide() { must on office sync; exits 3 on office review; must on office resolve "--$1"; must on office sync -m review; }
# answers SIDE: the office reviews all that waits, takes that side, and syncs. What it was shown is in $shown.
answers() {
  hears office; exits 3 on office review; shown=
  for _ in 1 2 3; do
    [ "$(ask office "SELECT count(*) FROM trail_conflicts")" != 0 ] || break
    shown+=$(on office conflicts; on office resolve "--$1")$'\n'
  done
  # A child that is in doubt waits for an answer that names its table. $DOUBTS is the side that the curator takes for it.
  for _ in 1 2 3; do
    for table in $([ -z "${DOUBTS:-}" ] || ask office "SELECT DISTINCT table_name FROM trail_conflicts"); do
      shown+=$(on office resolve "--$DOUBTS" --table "$table")$'\n'
    done
  done
  printf %s "$shown"; must on office sync -m review
}
# reverts_first [SQL]: the office's answer for theirs is refused. It takes each way on that is named, until theirs ends the review.
# The SQL must settle any revert that clashes.
reverts_first() {
  local alone followed=
  for _ in 1 2 3 4; do
    hears office; step office review
    for _ in 1 2 3; do ! asked office || run on office resolve --theirs; done
    asked office || break
    grep -q "can't take that back" <<<"$said" || wrong "theirs neither ends the review nor is refused: $said"
    followed=yes
    if alone=$(grep -oP 'review \K\S+(?= by itself first)' <<<"$said"); then
      must on office merge --abort; step office review "$alone"; finish office theirs; must on office sync -m review
    else
      reverts_as_told office "$said" "${1:-}"
    fi
  done
  [ -n "$followed" ] || wrong "theirs was not refused"
  must on office sync -m review
}
# keeps SIDE: is answers, for a case whose trigger needs a revert first.
keeps() { if triggered; then reverts_first; else answers "$1"; fi; }
# accept_both ORDER FIRST SECOND: the office accepts two review branches, which may be one, forward, backward or together.
# It takes theirs in the table notes, and any other conflict row is a failure.
accept_both() {
  local turns=("$2 $3") branches
  case $1 in forward) turns=("$2" "$3") ;; backward) turns=("$3" "$2") ;; esac
  [ "$2" != "$3" ] || turns=("$2")
  for branches in "${turns[@]}"; do
    on office review --accept $branches || quiet office resolve --theirs --table notes
    want "the conflict rows" "$(ask office "SELECT count(*) FROM trail_conflicts")" 0
    must on office sync -m review
  done
}
# take_forks NAME: that curator syncs, accepts each lost main that waits, and then reviews the syncs that waited with it.
take_forks() {
  local forks
  quiet "$1" sync; forks=$(on "$1" review --list | grep -o '^review/main.lost[^ ]*') || return 0
  on "$1" review --accept $forks && on "$1" sync && on "$1" review && on "$1" sync || { echo "wrong: the fork can't be taken"; exit 1; }
}
# kept_aside NAME QUERY ROWS: ends the case if the last command has told of the branch on which an upgrade keeps edits, and that has these rows.
kept_aside() {
  [[ $said == *"on the branch before-upgrade"* ]] || return 0
  want "the branch before-upgrade" "$(on "$1" sql --at before-upgrade --format csv "$2" | tail -n +2 | tr -d '\r')" "$3"
  right "the edit is on a branch, and that is told"
}
# reverts_as_told NAME REFUSAL [SQL]: aborts the open merge, and runs the reverts that a refusal names. The SQL must settle any that clashes.
reverts_as_told() {
  local all revert
  all=$(grep -oE 'revert [0-9a-f]{12}( -m [0-9])?( --table [a-z_]+)+' <<<"$2" | awk '!seen[$0]++')
  [ -n "$all" ] && quiet "$1" merge --abort || wrong "the refusal names no revert: $2"
  while read -r revert; do
    on "$1" $revert || { asked "$1" && on "$1" conflicts && [ -n "${3:-}" ] && on "$1" sql "$3" && on "$1" commit -m Revert; } || wrong "$revert does not go through"
  done <<<"$all"
}
# refused_then_reverts NAME ARGS...: that resolve must leave a row open which only a revert can settle. The office follows the way
# on, and syncs. If it was a pull, NAME syncs first.
refused_then_reverts() {
  run on "$1" resolve "${@:2}"
  local refusal=$said
  asked "$1" && grep -q "can't take that back" <<<"$refusal" || wrong "the answer is not refused"
  if [ "$1" != office ]; then must on "$1" merge --abort; exits 3 on "$1" sync; must on office sync; exits 3 on office review; fi
  reverts_as_told office "$refusal"; must on office sync
}
# drops_copy NAME COMMIT: that laptop's revert of its copy of a file is refused, so it pulls first and then drops the copy.
drops_copy() {
  exits 1 on "$1" revert "$2"; grep -q "run pull" <<<"$said" || wrong "the refusal names no way on: $said"
  step "$1" pull
  if asked "$1"; then must on "$1" resolve --theirs; must on "$1" commit -m "Drop my copy"; else must on "$1" revert "$2"; fi
}
