#!/usr/bin/env bash
# A150. Ana renumbers the samples with a query, and then deletes the weir. The office keeps it for Ben's edit.
# Right: its sample is back once. Control: she renumbers nothing.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site INTEGER REFERENCES sites, n COUNTER); INSERT INTO samples VALUES (1, 1, 16)" ana ben
! triggered || edit ana "INSERT INTO samples SELECT id + 100, site, n FROM samples; DELETE FROM samples WHERE id < 100"
save ana "DELETE FROM samples; DELETE FROM sites"
edit ben "UPDATE sites SET name = 'Weir'"; exits 3 on ben sync
hears office; exits 3 on office review
must on office resolve --theirs
if triggered; then
  given "the conflict rows" "$(ask office "SELECT row_key FROM trail_conflicts")" "[1] [101]"
  must on office resolve --theirs --table samples
fi
must on office sync -m review
want "the samples and their herons" "$(ask office "SELECT count(*), sum(n) FROM samples")" 1,16
