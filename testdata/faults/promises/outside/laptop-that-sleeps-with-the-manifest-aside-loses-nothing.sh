#!/usr/bin/env bash
# X2: Ana's lid closes just before the last rename of her swap. Ben saves meanwhile, and a laptop of 0.5.0 tries to sync and to recover the host.
# Right: the old laptop writes no manifest, and both counts stay. In the control she doesn't sleep. It needs a build of 0.5.0 in OLD5.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name a build of 0.5.0 in OLD5"
mount_share plain nas z; mkdir nas/rivers
must "$OLD5" init old; T=$OLD5 must on old remote add origin "$W/nas/rivers"; T=$OLD5 save old "$COUNTS"
must "$OLD5" clone "$W/nas/rivers" ben; must "$OLD5" clone "$W/z/rivers" ana
T=$OLD5 save ana "INSERT INTO counts VALUES (0, 5)"; save ben "INSERT INTO counts VALUES (3, 30)"
edit ana "INSERT INTO counts VALUES (1, 10)"; edit ben "INSERT INTO counts VALUES (2, 20)"; T=$OLD5 edit old "INSERT INTO counts VALUES (4, 40)"
triggered && touch z.late
begin ana sync
if triggered; then within 20 test -e z.caught || broke "Ana didn't sleep"; else wait $pid; fi
for command in sync "remote recover"; do
  T=$OLD5 run on old $command; ((code != 0)) || wrong "0.5.0 wrote to the host"
done
must on ben sync; rm -rf ben
rm -f z.late; wait $pid; cat ana.said
quiet ana sync; must "$T" clone "$W/nas/rivers" check
want "the counts in a new clone" "$(ask check "SELECT n FROM counts ORDER BY id")" "5 10 20 30"
