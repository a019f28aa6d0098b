#!/usr/bin/env bash
# R53, P62. Ben tells the office the name of his review branch, and then adds more to it. The office has never fetched it, and rejects it.
# Right: that is refused until the office has looked. Control: he adds nothing, and the rejection goes through.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir')" ben
set_rules curators office@example.org locked sites hold backlog
clash ben "UPDATE sites SET name = 'slip'"; branch=$(branches ben)
if triggered; then
  clash ben "INSERT INTO sites VALUES (2, 'marsh')"; given "his branch" "$(branches ben)" "$branch"
  cleanly_refused "not fetched" office review --reject "$branch" -m "A slip" || wrong "unseen work was turned down"
fi
does office review --reject "$branch" -m "A slip"
want "the branches that wait" "$(branches office)" ""
