#!/usr/bin/env bash
# A102. Ann deletes a site, whose cascade takes two samples and a sighting. most-rows holds the samples, and the rest waits with them.
# The curator answers ours. Right: the site has its sighting. RULE="locked samples" does the same. Control: the rule is a lock on sites.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE sightings (id TEXT PRIMARY KEY, site TEXT REFERENCES sites ON DELETE CASCADE);
  INSERT INTO samples VALUES ('S2', 'A', 30); INSERT INTO sightings VALUES ('otter', 'A')" ann
rules $(pick "${RULE:-most-rows 1}" "locked sites"); hears ann
clash ann "DELETE FROM sites WHERE code = 'A'"
hears office; exits 3 on office review "$(ask office "SELECT DISTINCT branch FROM trail_held")"
run on office conflicts
run on office resolve --ours
must on office sync -m "The site stays"
want "the sites" "$(ask office "SELECT count(*) FROM sites")" 2
want "the sightings" "$(ask office "SELECT count(*) FROM sightings")" 1
