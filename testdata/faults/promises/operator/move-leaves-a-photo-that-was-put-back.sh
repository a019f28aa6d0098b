#!/usr/bin/env bash
# T43. A photo rots on the host, and verify --remote --repair can't mend it. The office copies its file back from the backup, the
# check says ok, and the home is moved. Right: the new home has the photo. CONTROL=1: the first check has no --repair.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana
photo weir.jpg; save ana "INSERT INTO visits VALUES (1, attach('weir.jpg'))"; must on ana files drop; must on office sync
cp -r host backup; rot host
exits 1 on office verify --remote $(pick --repair '')
cp -rf backup/files host
run on office verify --remote; ((code == 0)) || right "the check still names it"
mkdir moved; must on office remote add new "$W/moved"; must on office sync new
run on office remote home new; ((code == 0)) || right "the move is refused"
must "$T" clone "$W/moved" fresh
opens fresh 1 weir.jpg || wrong "the check said ok and the move exited 0, but the new home lacks the photo"
