#!/usr/bin/env bash
# A28. Bob moves a sample to the ford, and later deletes the ford, with its samples as SQL's default foreign key demands. Ann has added a sample there.
# The curator keeps the site. Right: the moved sample stays, or she is shown that it goes. Control: ON DELETE CASCADE takes it.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT);
  CREATE TABLE samples (label TEXT PRIMARY KEY, site INTEGER REFERENCES sites $(pick "" "ON DELETE CASCADE"));
  INSERT INTO sites VALUES (1, 'weir'), (2, 'ford'); INSERT INTO samples VALUES ('moved', 1)" ann bob
save ann "INSERT INTO samples VALUES ('new', 2)"
edit bob "UPDATE samples SET site = 2"
clash bob "$(pick "DELETE FROM samples WHERE site = 2;" "") DELETE FROM sites WHERE id = 2"
answers ours
grep -q '"moved"' <<<"$shown" || want "the samples" "$(ask office "SELECT label FROM samples ORDER BY 1")" "moved new"
