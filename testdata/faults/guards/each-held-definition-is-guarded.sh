#!/usr/bin/env bash
# G36, P56. One change of Ben's to a definition waits. Mal has it from the stick, and takes it back before she hears of the hold.
# Right: Ben's branch still waits, for each kind of change. Control: she leaves it alone.
. "$(dirname "$0")/../lib.sh"
own_logins
withdraw() (
  mkdir "$1"; cd "$1" || exit 2; W=$PWD
  guarded_survey ben mal; stick ben mal
  edit ben "$2"; must on ben sync stick; must on mal sync stick; exits 3 on ben sync
  triggered && edit mal "$3"
  may mal sync >/dev/null
  look_fresh; want "Ben's branches after '$3'" "$(reviews fresh | grep -c review/ben-)" 1
)
withdraw column "ALTER TABLE counts ADD COLUMN method TEXT" "ALTER TABLE counts DROP COLUMN method" || exit
withdraw name "ALTER TABLE counts RENAME COLUMN n TO total" "ALTER TABLE counts RENAME COLUMN total TO n" || exit
withdraw table "ALTER TABLE visits RENAME TO trips" "ALTER TABLE trips RENAME TO visits" || exit
withdraw view "CREATE VIEW few AS SELECT name FROM species" "DROP VIEW few" || exit
withdraw index "CREATE UNIQUE INDEX by_n ON counts (n)" "DROP INDEX by_n" || exit
withdraw empty "CREATE TABLE nets (id INTEGER PRIMARY KEY)" "DROP TABLE nets"
