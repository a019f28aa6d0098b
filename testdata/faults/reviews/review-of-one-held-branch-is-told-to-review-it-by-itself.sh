#!/usr/bin/env bash
# A lock holds Ana's renumbering of the weir to 3, where the ford is. The curator reviews that one branch, lets it through, gives the ford
# another key as docs/keys.md says, and answers `both`. Right: both sites are kept, or the refusal gives advice that she can follow.
# Today it tells her to review that branch by itself, which she is doing. Control: no lock.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir')" ana
triggered && set_rules curators office@example.org locked sites
save office "INSERT INTO sites VALUES (3, 'ford')"
clash ana "UPDATE sites SET id = 3 WHERE id = 1"
exits 3 on office review $(branches office)
step office resolve --theirs --where "kind = 'rule'"
must on office sql "UPDATE sites SET id = 4 WHERE id = 3"
if cleanly_refused 'first|SQL' office resolve --both; then
  grep -q 'by itself' <<<"$said" && wrong "she is reviewing that branch by itself"
  right "it says what to do"
fi
want "the sites" "$(ask office "SELECT * FROM sites ORDER BY 1")" "3,weir 4,ford"
