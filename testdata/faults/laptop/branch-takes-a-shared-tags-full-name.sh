#!/usr/bin/env bash
# The office shares the tag "trial", and Ben reads it as origin/trial. Ana then syncs a branch of that name. The control's has another.
# Right: her branch is refused, or origin/trial gives the tag's rows or is refused as ambiguous.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, n INTEGER); INSERT INTO sites VALUES (1, 1)" ana ben
name=$(pick trial other)
must on ana branch "$name"; must on ana switch "$name"; must on ana sql "UPDATE sites SET n = 5"
must on office tag trial; must on office push origin trial; must on ben sync
reads() { run on ben sql --format csv --at origin/trial "SELECT n FROM sites"; }
reads; given "the tag's value" "$(tail -n 1 <<<"$said" | tr -d '\r')" 1
run on ana sync -m trial; ((code == 0)) || { ! control && refused tag; } || wrong "exit $code"
must on ben sync
reads; ! control && refused ambiguous && exit 0
want "the tag's value" "$(tail -n 1 <<<"$said" | tr -d '\r')" 1
