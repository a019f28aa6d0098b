#!/usr/bin/env bash
# A55. Cy's new row with a COUNTER lands, and Ann deletes its site. Bob's stale edit of the site waits, and is taken.
# Right: Cy's row comes back with no further question, since nobody else wrote it. Control: the count is an INTEGER.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE counts (site TEXT REFERENCES sites ON DELETE CASCADE, species TEXT, n $(pick COUNTER INTEGER), PRIMARY KEY (site, species))" ann bob cy
save cy "INSERT INTO counts VALUES ('A', 'vole', 7)"
hears ann
save ann "DELETE FROM sites WHERE code = 'A'"
clash bob "UPDATE sites SET name = 'old weir' WHERE code = 'A'"
hears office; exits 3 on office review
run on office resolve --theirs
run on office conflicts
want "the voles and the conflict rows" "$(ask office "SELECT sum(n) || ' ' || (SELECT count(*) FROM trail_conflicts) FROM counts")" "7 0"
