#!/usr/bin/env bash
# A174. Ann moves the weir to a table of retired sites, which names the site that replaces it. Bob adds herons at the weir.
# The curator takes his side. Right: the weir is there once. Control: the successor is no foreign key.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "$SURVEY; CREATE TABLE retired (code TEXT PRIMARY KEY, name TEXT, depth REAL, herons INTEGER, successor TEXT $(pick "REFERENCES sites" ""))" ann bob
save ann "INSERT INTO retired SELECT *, 'B' FROM sites WHERE code = 'A'; DELETE FROM sites WHERE code = 'A'"
clash bob "UPDATE sites SET herons = herons + 3 WHERE code = 'A'"
answers theirs
want "the herons" "$(ask office "SELECT sum(herons) FROM (SELECT herons FROM sites UNION ALL SELECT herons FROM retired)")" 13
