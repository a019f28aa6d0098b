#!/usr/bin/env bash
# A photo is damaged on the home, and the office moves the home. Right: exit 1 only if the home has not moved, and otherwise exit 0, 7 or 8.
# Control: no damage.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, photo FILE)" ana
echo "the weir at dawn" >weir.jpg; save ana "INSERT INTO t VALUES (1, attach('weir.jpg'))"; must on office sync
if triggered; then for piece in $(find host/files -type f); do echo "the weir at dusk" >"$piece"; done; fi
must on office remote add new "$W/new"; must on office sync new
on office remote home new; code=$?; echo "exit $code"
[ $code != 1 ] || want "the old host is still the home" "$(on ana sync --json 2>/dev/null | grep -o '"home":[a-z]*')" '"home":true'
