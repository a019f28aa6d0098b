#!/usr/bin/env bash
# Ben pushes a row to main, and Caz one to north. The manifest is lost, and the curator rejects both rescued branches in one call. Ben makes one more
# commit. Both sync, and north is merged. Right: only Ben's rejected row stays out, and he is told. Control: she rejects them one by one.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)"; curated; joins ben; joins caz
must on ben sync; must on office sync
edit ben "INSERT INTO t VALUES (1, $BIG)"; must on ben push
must on caz switch -c north; edit caz "INSERT INTO t VALUES (2, $BIG)"; must on caz push origin north
rm host/manifest; must on office remote recover; must on office sync
branches=$(waiting); [ "$(grep -c rescued <<<"$branches")" = 2 ] || broke "these wait: $branches"
if triggered; then
  must on office review --reject $branches -m "wrong river"
else
  for branch in $branches; do must on office review --reject "$branch" -m "wrong river"; done
fi
edit ben "INSERT INTO t VALUES (3, 'later')"
works ben sync; grep -q "wrong river" "$W/said" || wrong "Ben is not told"
works caz sync; works office sync; works office merge origin/north; works office sync; works office verify --merges
look; want "the rows on main" "$(ask new "SELECT id FROM t")" "2 3"
