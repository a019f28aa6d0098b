#!/usr/bin/env bash
# A commit renames a site, and is reverted. Later the site is deleted, and entered again under that new name. Then the first commit is
# reverted once more. Right: that is refused, and the later name stays. The control gives the name by UPDATE.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir')"
edit office "UPDATE sites SET name = 'old weir'"; commit=$(tip office)
must on office revert $commit
if triggered; then edit office "DELETE FROM sites"; edit office "INSERT INTO sites VALUES (1, 'old weir')"; else edit office "UPDATE sites SET name = 'old weir'"; fi
cleanly_refused 'already undone' office revert $commit && right "the second revert is refused"
want "the site" "$(ask office "SELECT name FROM sites")" "old weir"
