#!/usr/bin/env bash
# Ben drops the samples' site and corrects a site's code, so both tables clash whole with the office's new sample. One answer settles both.
# Right: it names the herons and the mayflies that it overrules, each once. Control: the review has a second branch.
. "$(dirname "$0")/../lib.sh"
start "$SURVEY" ben cy
edit ben "ALTER TABLE samples DROP COLUMN site"; edit ben "UPDATE sites SET code = 'Z' WHERE code = 'B'"
save office "UPDATE sites SET herons = herons + 7 WHERE code = 'A'; UPDATE samples SET mayflies = 13; INSERT INTO samples VALUES ('S2', 'B', 1);
  CREATE TABLE notes (id INTEGER PRIMARY KEY)"
triggered || clash cy "CREATE TABLE notes (label TEXT PRIMARY KEY)"
exits 3 on ben sync; hears office; exits 3 on office review
does office resolve --theirs --where "table_name <> 'notes'"
want "what is overruled" "$(grep -oE '^overruled: .*"(herons":17|mayflies":13)' <<<"$said" | cut -d' ' -f2 | sort | xargs)" "samples sites"
