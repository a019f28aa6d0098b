#!/usr/bin/env bash
# X17, its last case. Ana's lid closes with the manifest aside, and the copy of host/* gets neither that nor the lock.
# Right: in a new folder, which the guide asks for, the check fails. Over an older backup, that one stays whole. In the control her sync ends first.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
passes() { rm -rf check; run "$T" clone "$W/$1" check; ((code != 0)) || run on check verify --remote; ((code == 0)); }
mount_share plain nas z; mkdir nas/rivers older new
must "$T" init office; must on office remote add origin "$W/z/rivers"; save office "$COUNTS; INSERT INTO counts VALUES (3, 30)"
for n in ana ben; do must "$T" clone "$W/z/rivers" $n; done
must cp -r nas/rivers/* older
save ben "INSERT INTO counts VALUES (2, 20)"
edit ana "INSERT INTO counts VALUES (1, 10)"
triggered && touch z.late
begin ana sync
if triggered; then within 60 test -e z.caught || broke "Ana didn't sleep"; else wait $pid; fi
for folder in older new; do must cp -r nas/rivers/* $folder; done
rm -f z.late; wait $pid
triggered && [ -e new/manifest ] && broke "the copy has a manifest"
passes new; want "the new folder's check" $? "$(pick 1 0)"
passes older || wrong "the older backup is spoilt"
want "its counts" "$(ask check "SELECT sum(n) FROM counts")" "$(pick 30 60)"
