#!/usr/bin/env bash
# G36, P54, P55. Ben's new view waits. Mal has it from the stick, renames a column that it uses, and enters a visit. The rename
# rewrites the view, and takes nothing of his back. Right: her visit lands. Control: the view doesn't use that column.
. "$(dirname "$0")/lib.sh"
survey ben mal; stick ben mal
column=id; trigger && column=n
commit ben "CREATE VIEW few AS SELECT $column FROM counts"; must ben sync stick; must mal sync stick; held ben sync
commit mal "ALTER TABLE counts RENAME COLUMN n TO total"; commit mal "INSERT INTO visits VALUES ('pond')"; held mal sync
look; want "Mal's visit" "$(has fresh pond)" 1
