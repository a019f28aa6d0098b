#!/usr/bin/env bash
# X17. Ana's lid closes just before the last rename of her swap, and the nightly `cp -r` then goes over last night's backup.
# Right: the guide's check fails, or the backup has the count that Ben saved that day. In the control her sync ends first.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
mount_share plain nas z; mkdir nas/rivers backup
must "$T" init office; must on office remote add origin "$W/z/rivers"; save office "$COUNTS"
for n in ana ben; do must "$T" clone "$W/z/rivers" $n; done
must cp -r nas/rivers backup
save ben "INSERT INTO counts VALUES (2, 20)"; rm -rf ben
edit ana "INSERT INTO counts VALUES (1, 10)"
triggered && touch z.late
begin ana sync
if triggered; then within 60 test -e z.caught || broke "Ana didn't sleep"; else wait $pid; fi
must cp -r nas/rivers backup
rm -f z.late; wait $pid
run "$T" clone "$W/backup/rivers" check; ((code != 0)) || run on check verify --remote
((code == 0)) || { triggered && right "the check fails"; wrong "a sound backup fails its check"; }
want "Ben's count in the backup" "$(ask check "SELECT n FROM counts WHERE id = 2")" 20
