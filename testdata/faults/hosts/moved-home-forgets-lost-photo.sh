#!/usr/bin/env bash
# The home has lost a photo for good, and `verify --remote` names it. The home is then moved. Expected: the check of the new home names it too,
# as docs/photos.md says that it does for as long as a cell has it. CONTROL=1: the home is not moved.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, photo FILE)" ana; backup
head -c 50000 /dev/urandom >weir.jpg; save ana "INSERT INTO t VALUES (1, attach('weir.jpg'))"; rm -rf ana
must on office sync; put_back backup; mend office
quiet office verify --remote && broke "the photo is not lost"
home=host
if triggered; then home=second; must on office remote add second "$W/second"; must on office sync second; does office remote home second; fi
look "$W/$home"; runs new files list; runs new verify --remote
want "the exit code of the check" $code 1
