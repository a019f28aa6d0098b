# M18. Ben's revert waits for a lock, and is rejected. Right: the curator can revert that commit later. Control: Ben doesn't revert it.
. "$(dirname "$0")/lib.sh"
start "CREATE TABLE sites (name TEXT PRIMARY KEY)" ben
edit office "INSERT INTO sites VALUES ('ford')"; commit=$(tip office)
rules curators office@example.org locked sites
if trigger; then
  gives 0 ben revert $commit; gives 3 ben sync
  gives 0 office review --reject $(branches office) -m "Not yet"; gives 0 office sync
fi
must office revert $commit
want "the sites" "$(ask office "SELECT count(*) FROM sites")" 0
