# Work that 0.4.0 left behind, whose rows have no marks. Ben shuffles sites in each way of shuffles.py, and Ana edits the weir.
# However the two meet, each pair must end with both their work, or in a conflict row.
# No value may ever be on another site: before the review, or after either answer to it.

# before_marks: the laptops run 0.4.0, until upgrade.
before_marks() { P=${OLD4:?give a build of 7b87ae2c}; }
upgrade() { P=; }
cases() { python3 "$FAULTS/lib/shuffles.py" "$@"; }
apply() { cases "${@:2}" >script.sql; must on "$1" sql <script.sql; }
# sends NAME [REMOTE]: a sync, of which some may wait.
sends() { on "$1" sync "${@:2}" >said 2>&1 || [ $? = 3 ] || { cat said; echo "wrong: the sync of $1 failed"; exit 1; }; }
tables_of() { rm -f "$1.sqlite"; must on "$1" export --all "$W/$1.sqlite"; }
# keep NAME COPY: exports a laptop's tables as COPY.sqlite, and leaves the laptop as it is.
keep() { rm -rf "$2"; cp -r "$1" "$2"; tables_of "$2"; }

# start_shuffles: the survey, with laptops for Ana, Ben and Caz.
start_shuffles() {
  mkdir host; must as office init office; must on office remote add origin "$W/host"
  apply office schema; must on office sync -m start
  cloned ana ben caz
}
# ana_edits [NAME]: her edits, which somebody else may make.
ana_edits() { keep "${1:-ana}" seen; apply "${1:-ana}" ana; must on "${1:-ana}" commit -m edits; }
# ben_shuffles [uncommitted | upgrading]: three commits. He may leave the last one to make, or upgrade after the first.
ben_shuffles() {
  for step in 1 2 3; do
    apply ben ben $step
    [ "$step$1" = 3uncommitted ] || must on ben commit -m "step $step"
    [ "$1" != upgrading ] || upgrade
  done
  keep ben wanted
}
# office_restores: the office undoes Ben's work, which has landed, by restoring every table.
office_restores() {
  keep office wanted; must on office tag start; must on office sync
  must on office restore --from start; must on office commit -m restored
}

# judge checks main, and then the end of a review that takes each side throughout.
judge() {
  sends office; tables_of office
  cases sound office.sqlite || wrong=1
  quiet office review --accept $(waiting)
  judge_review
}
# keeps_landed_copies NAME: takes ours in the conflict rows that are left. Each must refuse theirs, since that would delete landed copies,
# or since two branches of the review have rearranged its table.
keeps_landed_copies() {
  local table
  for table in $(ask "$1" "SELECT DISTINCT table_name FROM trail_conflicts"); do
    exits 1 on "$1" resolve --theirs --table "$table"
    grep -qE "may be copies or new work|has rearranged that table too" <<<"$said" || wrong "theirs leaves $table open: $said"
    must on "$1" resolve --ours --table "$table"
  done
}
# judge_review is judge for a review that is open.
judge_review() {
  local side clashing
  clashing=$(ask office "SELECT DISTINCT table_name FROM trail_conflicts")
  echo "$(wc -w <<<"$clashing") tables have conflict rows"
  for side in ours theirs; do
    cp -r office $side
    for _ in 1 2 3; do WHO=office quiet $side resolve --$side; done
    [ $side = ours ] || WHO=office keeps_landed_copies $side
    echo "with $side:"; tables_of $side
    cases whole $side.sqlite wanted.sqlite seen.sqlite $clashing || wrong=1
    want "conflict rows that are left" "$(ask $side "SELECT count(*) FROM trail_conflicts")" 0
  done
  exit ${wrong:-0}
}
