#!/usr/bin/env bash
# O3, P70, P72. Ana attaches a photo, and its copy on her laptop is lost before she commits. Right: her sync exits 7, or refuses, and
# doesn't say `saved`. Control: the copy is lost after the commit.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE, note TEXT); INSERT INTO visits (id) VALUES (1)"; cloned ana; photo weir.jpg 50000
must on ana sql "UPDATE visits SET photo = attach('$W/weir.jpg')"
control && must on ana commit -m weir
rm -r ana/.tabletrail/files/held
heard=$(on ana sync -m weir 2>&1); echo "$heard"; on ana verify
want "lines that start with saved" "$(grep -c '^saved' <<<"$heard")" 0
