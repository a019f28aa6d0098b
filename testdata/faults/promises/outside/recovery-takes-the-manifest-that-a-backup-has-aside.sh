#!/usr/bin/env bash
# X17. As in backup-during-a-swap-keeps-the-old-manifest, but the host is encrypted, and the backup is restored unchecked.
# Right: the office's recovery brings the count of Ben's lost laptop. In the control Ana's sync ends before the copy.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
mount_share plain nas z; mkdir nas/rivers backup
must "$T" init office; must on office remote add origin "$W/z/rivers" --encrypt; save office "$COUNTS"; rules
for n in ana ben; do joins $n; save $n "INSERT INTO counts (n) VALUES (0)"; done
must on office sync
must cp -r nas/rivers backup
save ben "INSERT INTO counts VALUES (-2, 20)"; rm -rf ben
edit ana "INSERT INTO counts VALUES (-1, 10)"
triggered && touch z.late
begin ana sync
if triggered; then within 60 test -e z.caught || broke "Ana didn't sleep"; else wait $pid; fi
must cp -r nas/rivers backup
rm -f z.late; wait $pid
rm -rf nas/rivers; must cp -r backup/rivers nas
must on office remote recover; must on office sync
want "Ben's count" "$(ask office "SELECT n FROM counts WHERE id = -2")" 20
run on office verify --remote; want "the check's exit code" $code 0
