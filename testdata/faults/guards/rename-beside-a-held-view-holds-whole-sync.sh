#!/usr/bin/env bash
# G36, P54, P55. Ben's new view waits. Mal has it from the stick, renames a column that it uses, and enters a visit. The rename
# rewrites the view, and takes nothing of his back. Right: her visit lands. Control: the view doesn't use that column.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ben mal; stick ben mal
column=id; triggered && column=n
edit ben "CREATE VIEW few AS SELECT $column FROM counts"; must on ben sync stick; must on mal sync stick; exits 3 on ben sync
edit mal "ALTER TABLE counts RENAME COLUMN n TO total"; edit mal "INSERT INTO visits VALUES ('pond')"; exits 3 on mal sync
look_fresh; want "Mal's visit" "$(has fresh pond)" 1
