#!/usr/bin/env bash
# A191. Cy's new sample and its jar land, and a curator accepts Ann's stale deletion of their site. Then she takes Bob's edit of it.
# Right: the sample is back with its jar. Control: Ann has heard of Cy's work, so that her deletion lands.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE jars (label TEXT PRIMARY KEY, sample TEXT REFERENCES samples ON DELETE CASCADE)" ann bob cy
save cy "UPDATE sites SET herons = herons + 5 WHERE code = 'A'; INSERT INTO samples VALUES ('S2', 'A', 7); INSERT INTO jars VALUES ('J2', 'S2')"
if triggered; then
  clash ann "DELETE FROM sites WHERE code = 'A'"; answers theirs
else
  hears ann; save ann "DELETE FROM sites WHERE code = 'A'"
fi
clash bob "UPDATE sites SET depth = 3 WHERE code = 'A'"; answers theirs
want "Cy's sample and jar" "$(ask office "SELECT group_concat(label, ' ') FROM (SELECT label FROM samples WHERE label = 'S2' UNION ALL SELECT label FROM jars)")" "S2 J2"
