#!/usr/bin/env bash
# A58. Ann renames a site and later deletes it, and the lock on sites holds that. The curator answers the rule with ours.
# Right: the new name is not in the table, and has a conflict row. Control: she deletes the other site, so the rule is about both changes.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann
rules locked sites; hears ann
edit ann "UPDATE sites SET name = 'old weir' WHERE code = 'A'"
clash ann "DELETE FROM sites WHERE code = '$(pick A B)'"
hears office; exits 3 on office review "$(ask office "SELECT DISTINCT branch FROM trail_held")"
must on office sql "UPDATE trail_conflicts SET take = 'ours' WHERE kind = 'rule'"
want "the name and the conflict rows" "$(ask office "SELECT name || ' ' || (SELECT count(*) FROM trail_conflicts) FROM sites WHERE code = 'A'")" "weir $(pick 1 0)"
