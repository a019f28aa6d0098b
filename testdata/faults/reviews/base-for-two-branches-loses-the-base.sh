#!/usr/bin/env bash
# P42. The office, Ana and Ben each rename the weir. The curator takes base for both branches.
# Right: the review ends with the old name, after one call or two. Control: only Ana's branch clashes.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford')" ana ben
save office "UPDATE sites SET name = 'office' WHERE id = 1"
clash ana "UPDATE sites SET name = 'ana' WHERE id = 1"
triggered && site=1 || site=2
edit ben "UPDATE sites SET name = 'ben' WHERE id = $site"; step ben sync
exits 3 on office review
does office resolve --base
conflicts office
finish office base
want "the name" "$(ask office "SELECT name FROM sites WHERE id = 1")" weir
