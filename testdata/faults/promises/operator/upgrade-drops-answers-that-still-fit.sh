#!/usr/bin/env bash
# T19. With 0.5.0 ($OLD5) the office reviews two branches. Ana's deletes a site that the office has edited, and Ben's adds a column. The office
# takes Ana's deletion, and upgrades. Right: that answer is kept, since its conflict row is the same.
# CONTROL=1: Ben adds no column.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "OLD5 must name a build of edda767b"; T=$OLD5
start "CREATE TABLE sites (id TEXT PRIMARY KEY, depth INTEGER); INSERT INTO sites VALUES ('ford', 1), ('weir', 2)" ana ben
save office "UPDATE sites SET depth = 5"
clash ana "DELETE FROM sites WHERE id = 'ford'"
clash ben "$(pick 'ALTER TABLE sites ADD COLUMN gear TEXT;' '') UPDATE sites SET depth = 7 WHERE id = 'weir'"
exits 3 on office review; must on office resolve --theirs
given "the sites" "$(ask office 'SELECT id, depth FROM sites')" weir,7
new
run on office status
want "the sites" "$(ask office 'SELECT id, depth FROM sites')" weir,7
