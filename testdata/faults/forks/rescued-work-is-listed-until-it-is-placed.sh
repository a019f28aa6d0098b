#!/usr/bin/env bash
# Ben pushes a row to north, and his laptop is lost. So is the manifest. Right: the recovery keeps his row off main, status and the list name its branch,
# and they stop once the office has merged it. Control: she deletes the branch.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ben
must on ben switch -c north; edit ben "INSERT INTO t VALUES (1, $BIG)"; must on ben push; rm -rf ben
rm host/manifest; must on office remote recover; must on office sync
want "rows on main" "$(ask office "SELECT count(*) FROM t")" 0
branch=$(rescued office) || wrong "the list lacks the rescued work"
on office status | grep -qF "$branch" || wrong "status lacks it"
if triggered; then does office pull origin "$branch"; does office sync; rows=1; else does office push --delete origin "$branch"; rows=0; fi
does office sync; look
want "rows on main, and what is listed" "$(ask new "SELECT count(*) FROM t") $(rescued new)" "$rows "
