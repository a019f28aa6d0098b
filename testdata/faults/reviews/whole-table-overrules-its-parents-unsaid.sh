#!/usr/bin/env bash
# Ben corrects a site's code with 0.4.0, so the sites and their samples clash whole with the office's work. One answer settles both.
# Right: it names the herons and the mayflies that it overrules, each once. Control: the review has a second branch.
. "$(dirname "$0")/../lib.sh"
old; start "$SURVEY" ben cy
edit ben "UPDATE sites SET code = 'Z' WHERE code = 'B'"; new
save office "UPDATE sites SET herons = herons + 7 WHERE code = 'A'; UPDATE samples SET mayflies = 13; CREATE TABLE notes (id INTEGER PRIMARY KEY)"
triggered || clash cy "CREATE TABLE notes (label TEXT PRIMARY KEY)"
exits 3 on ben sync; hears office; exits 3 on office review
does office resolve --theirs --where "table_name <> 'notes'"
want "what is overruled" "$(grep -oE '^overruled: .*"(herons":17|mayflies":13)' <<<"$said" | cut -d' ' -f2 | sort | xargs)" "samples sites"
