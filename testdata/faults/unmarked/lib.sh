# Sourced by the cases about work that 0.4.0 ($OLD4) left behind, whose rows have no marks. Ben shuffles sites in each way of cases.py,
# and Ana edits the weir. However the two meet, each pair must end with both their work, or in a conflict row.
# No value may ever be on another site: before the review, or after either answer to it.
HERE=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
. "$HERE/../operator/lib.sh"
P=${OLD4:?give a build of 7b87ae2c}

cases() { python3 "$HERE/cases.py" "$@"; }
upgrade() { P=; }
apply() { cases "${@:2}" >script.sql; must on "$1" sql <script.sql; }
# sends NAME [REMOTE]: a sync, of which some may wait.
sends() { on "$1" sync "${@:2}" >said 2>&1 || [ $? = 3 ] || { cat said; echo "wrong: the sync of $1 failed"; exit 1; }; }
tables_of() { rm -f "$1.sqlite"; must on "$1" export --all "$W/$1.sqlite"; }

# begin: the survey, with laptops for Ana, Ben and Caz.
begin() {
  mkdir host; must as office init office; must on office remote add origin "$W/host"
  apply office schema; must on office sync -m start
  cloned ana ben caz
}
ana_edits() { apply ana ana; must on ana commit -m edits; }
# ben_shuffles [uncommitted]: three commits, of which the last may be left to make.
ben_shuffles() {
  for step in 1 2 3; do
    apply ben ben $step
    [ "$step$1" = 3uncommitted ] || must on ben commit -m "step $step"
  done
  cp -r ben shuffled; tables_of shuffled
}

# judge checks main, and then the end of a review that takes each side throughout.
judge() {
  local side clashing wrong=0
  sends office; tables_of office
  cases sound office.sqlite || wrong=1
  quiet office review --accept $(waiting)
  clashing=$(ask office "SELECT DISTINCT table_name FROM trail_conflicts")
  echo "$(wc -w <<<"$clashing") tables have conflict rows"
  for side in ours theirs; do
    cp -r office $side
    for _ in 1 2 3; do WHO=office quiet $side resolve --$side; done
    echo "with $side:"; tables_of $side
    cases whole $side.sqlite shuffled.sqlite $clashing || wrong=1
    want "conflict rows that are left" "$(ask $side "SELECT count(*) FROM trail_conflicts")" 0
  done
  exit $wrong
}
