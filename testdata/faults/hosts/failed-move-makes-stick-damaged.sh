#!/usr/bin/env bash
# The office tries to move the home to a drive, and the old host refuses the last swap. The home stays where it was, with its photo.
# Expected: the drive, which is still a sound carrier, passes its check, and its laptops don't call the photo lost. CONTROL=1: no move is tried.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, photo FILE)" ana
head -c 50000 /dev/urandom >weir.jpg; save ana "INSERT INTO t VALUES (0, attach('weir.jpg'))"
must on office sync; must on office remote add drive "$W/drive"; must on office sync drive
if triggered; then rule link deny 'PUT .*/manifest'; runs office remote home drive; lift link; ((code != 0)) || broke "the home moved"; fi
must on ana remote add drive "$W/drive"; does ana sync drive
does office sync; does office sync drive
must "$T" clone "$W/drive" cy; runs cy files list; grep -q '^lost' "$W/said" && lost=1
does office verify --remote drive
[ -z "${lost:-}" ] || wrong "a photo that the home has is called lost"
