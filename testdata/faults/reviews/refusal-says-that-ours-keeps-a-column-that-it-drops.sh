#!/usr/bin/env bash
# The office renames `a` to `remarks`, and Ana adds a column `remarks`, and writes in it. To keep both, the curator renames `remarks_theirs`
# to `notes`. Taking theirs is refused, with "ours keeps it", so she takes ours. Right: `notes` stays with Ana's words, or the refusal doesn't
# say that it will. Today the column goes, with no word. Control: she renames our column, and takes theirs.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT); INSERT INTO t VALUES (1, 'dry')" ana
save office "ALTER TABLE t RENAME a TO remarks"
clash ana "ALTER TABLE t ADD remarks TEXT; UPDATE t SET remarks = 'an otter'"
exits 3 on office review
triggered && column=remarks_theirs || column=remarks
must on office sql "ALTER TABLE t RENAME $column TO notes"
if cleanly_refused . office resolve --theirs; then
  grep -q 'ours keeps it' <<<"$said" || right "the refusal promises nothing"
  finish office ours
fi
want "the row" "$(ask office "SELECT * FROM t")" "1,dry,an otter"
