#!/usr/bin/env bash
# A82. Ann's new column with a random default waits, and so does Bob's deletion of a locked site. The curator accepts hers, and then his.
# Right: the site goes with no further question. Control: the curator accepts both in one review.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY" ann bob
rules locked sites; hears ann bob
edit bob "DELETE FROM sites WHERE code = 'B'"
clash ann "ALTER TABLE sites ADD COLUMN u TEXT DEFAULT (uuid())"
exits 3 on bob sync
accepts() { exits 3 on office review "$@"; must on office sql "UPDATE trail_conflicts SET take = 'theirs' WHERE kind = 'rule'"; }
hears office
hers=$(ask office "SELECT min(branch) FROM trail_held"); his=$(ask office "SELECT max(branch) FROM trail_held")
if triggered; then
  accepts "$hers"; must on office sync -m column; accepts "$his"
else
  accepts "$hers" "$his"
fi
want "the sites and the conflict rows" "$(ask office "SELECT count(*) || ' ' || (SELECT count(*) FROM trail_conflicts) FROM sites")" "1 0"
