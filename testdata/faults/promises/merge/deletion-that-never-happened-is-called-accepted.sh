#!/usr/bin/env bash
# V21. Ana deletes a locked site, which takes 290 counts. The curator accepts the deletion of the counts, and turns down that of the site.
# Right: the counts stay, and nothing says that their deletion was accepted. Control: she turns down both.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY); INSERT INTO sites VALUES (1);
  CREATE TABLE counts (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites ON DELETE CASCADE);
  WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 290) INSERT INTO counts SELECT i, 1 FROM n" ana
rules locked sites most-rows 50; hears ana
clash ana "DELETE FROM sites"
hears office; exits 3 on office review "$(ask office "SELECT DISTINCT branch FROM trail_held")"
must on office resolve "$(pick --theirs --ours)" --table counts
must on office resolve --ours --table sites; must on office sync -m review
given "the counts" "$(ask office "SELECT count(*) FROM counts")" 290
want "what is recorded as accepted" "$(ask office "SELECT count(*) FROM trail_resolutions WHERE take = 'theirs'")" 0
