#!/usr/bin/env bash
# The home is gone. The office, whose cache has the survey's photo, removes that remote, names a new home with --force, syncs and empties its cache.
# Expected: a new laptop can open the photo. CONTROL=1: the dead remote is not removed.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, photo FILE)"
head -c 50000 /dev/urandom >weir.jpg; save office "INSERT INTO t VALUES (1, attach('weir.jpg'))"
rm -rf host
if triggered && refuses 'home|photo|file' office remote remove origin; then exit 0; fi
must on office remote add second "$W/second"; must on office sync second
does office remote home second --force; does office sync second; runs office verify --remote second; runs office files drop
look "$W/second"; runs new sql "SELECT writefile('opened.jpg', photo) FROM t"
cmp -s weir.jpg opened.jpg || wrong "the new home lacks a photo that the office had"
