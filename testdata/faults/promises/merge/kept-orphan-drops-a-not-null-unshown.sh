#!/usr/bin/env bash
# I11. Ann empties a site's name and adds a sample there. Cy makes names NOT NULL and deletes that site. The curator lets the deletion
# stand, and then keeps the orphan. Right: the constraint stays, or she was shown beforehand that it would go. Control: Ann corrects the name.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites);
  INSERT INTO sites VALUES (1, 'wier'), (2, 'ford')" ann cy
save ann "UPDATE sites SET name = $(pick NULL "'weir'") WHERE id = 1; INSERT INTO samples VALUES (1, 1)"
clash cy "ALTER TABLE sites ALTER COLUMN name SET NOT NULL; DELETE FROM sites WHERE id = 1"
hears office; exits 3 on office review
must on office sql "UPDATE trail_conflicts SET take = 'theirs' WHERE kind = 'delete'"
given "the orphan's conflict row" "$(ask office "SELECT count(*) FROM trail_conflicts WHERE kind = 'foreign_key'")" 1
shown=$(on office conflicts); echo "$shown"
! grep -qi 'not.null' <<<"$shown" || right "she is shown the constraint"
run on office sql "UPDATE trail_conflicts SET take = 'ours' WHERE kind = 'foreign_key'"
[ "$(ask office "SELECT count(*) FROM trail_conflicts WHERE kind = 'not_null'")" = 0 ] || right "she is asked about the constraint"
[ "$(ask office "SELECT \"notnull\" FROM pragma_table_info('sites') WHERE name = 'name'")" = 1 ] || wrong "Cy's NOT NULL has gone, and the conflict row didn't show it"
