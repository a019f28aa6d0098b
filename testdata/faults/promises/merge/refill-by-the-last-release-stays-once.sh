#!/usr/bin/env bash
# 0.5.0 refills the sites under other keys, and records no filling. Bob's note is taken once that is reverted.
# Right: each site is there once.
# In the control 0.5.0 commits the refill too, and otherwise it leaves that to this release.
. "$(dirname "$0")/../../lib.sh"
own_settings
old() { TABLETRAIL_AUTHOR="office <office@example.org>" "$OLD5" -C office "$@"; }
must "$OLD5" init office
must old sql "CREATE TABLE sites (code TEXT PRIMARY KEY, name TEXT, note TEXT); INSERT INTO sites VALUES ('a', 'weir', NULL), ('b', 'ford', NULL)"
must old commit -m sites; must old switch -c bob
must old sql "UPDATE sites SET note = 'deep' WHERE code = 'a'"; must old commit -m note; must old switch main
must old sql "CREATE TABLE keep AS SELECT * FROM sites; DELETE FROM sites; INSERT INTO sites SELECT upper(code), upper(name), note FROM keep; DROP TABLE keep"
if triggered; then must on office commit -m refill; else must old commit -m refill; fi
exits 3 on office merge bob; exits 1 on office resolve --theirs
reverts_as_told office "$said"; must on office merge bob
want "the sites" "$(ask office "SELECT name, note FROM sites")" "weir,deep ford,"
