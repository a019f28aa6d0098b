# M18. Ben's revert waits for a lock, and is rejected. Right: the curator can revert that commit later. Control: Ben doesn't revert it.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (name TEXT PRIMARY KEY)" ben
edit office "INSERT INTO sites VALUES ('ford')"; commit=$(tip office)
set_rules curators office@example.org locked sites
if triggered; then
  must on ben revert $commit; exits 3 on ben sync
  must on office review --reject $(branches office) -m "Not yet"; must on office sync
fi
does office revert $commit
want "the sites" "$(ask office "SELECT count(*) FROM sites")" 0
