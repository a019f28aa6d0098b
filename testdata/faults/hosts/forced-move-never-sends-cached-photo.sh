#!/usr/bin/env bash
# The home's files are deleted. The office, whose cache has the survey's photo, names a new home with --force, and runs that again if it is told to.
# Expected: a new laptop can open the photo. CONTROL=1: the old home's folder is gone too, so that it can't be reached.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, photo FILE)"
head -c 50000 /dev/urandom >weir.jpg; save office "INSERT INTO t VALUES (1, attach('weir.jpg'))"
if triggered; then rm -rf host/*; else rm -rf host; fi
must on office remote add second "$W/second"; must on office sync second
runs office remote home second --force; ((code == 0)) || runs office remote home second --force
does office sync second; runs office files; runs office verify --remote second
look "$W/second"; runs new sql "SELECT writefile('opened.jpg', photo) FROM t"
cmp -s weir.jpg opened.jpg || wrong "the new home lacks a photo that the office has"
