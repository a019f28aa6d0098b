#!/usr/bin/env bash
# X2: Ana has 0.5.0, and her lid closes between her swap's comparison and its rename. Ben upgrades, and saves. Right: her rename fails, and she is told
# to upgrade. In the control she doesn't sleep. It needs a build of 0.5.0 in OLD5.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name a build of 0.5.0 in OLD5"
mount_share plain nas z; mkdir nas/rivers
must "$OLD5" init ben; T=$OLD5 must on ben remote add origin "$W/nas/rivers"; T=$OLD5 save ben "$COUNTS"; must "$OLD5" clone "$W/z/rivers" ana
T=$OLD5 edit ana "INSERT INTO counts VALUES (1, 10)"
triggered && touch z.late
T=$OLD5 begin ana sync
if triggered; then within 20 test -e z.caught || broke "Ana didn't sleep"; else wait $pid; fi
save ben "INSERT INTO counts VALUES (2, 20)"; rm -rf ben
rm -f z.late; wait $pid; cat ana.said
T=$OLD5 run on ana sync; refused 'upgrade|newer' || wrong "0.5.0 is not told to upgrade"
must "$T" clone "$W/nas/rivers" check
want "Ben's count in a new clone" "$(ask check "SELECT n FROM counts WHERE id = 2")" 20
