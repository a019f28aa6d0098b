#!/usr/bin/env bash
# A156. A query adds a pond. Later the weir is deleted, and a mill is typed. Ana restores the first sites, while Ben deletes the pond.
# Right: her deletion of the mill lands, since nobody else has touched that. Control: the pond is typed too.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir'), (2, 'ford')" ana ben
first=$(last office)
save office "INSERT INTO sites $(pick "SELECT 4, 'pond' FROM sites LIMIT 1" "VALUES (4, 'pond')")"; hears ben
save office "DELETE FROM sites WHERE id = 1; INSERT INTO sites VALUES (3, 'mill')"; hears ana
save ben "DELETE FROM sites WHERE id = 4"
must on ana restore --from "$first" sites
run on ana sync -m restore; hears office
want "the mills" "$(ask office "SELECT count(*) FROM sites WHERE name = 'mill'")" 0
