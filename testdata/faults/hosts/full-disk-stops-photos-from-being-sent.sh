#!/usr/bin/env bash
# Ana's disk has a few kilobytes free, which may be enough to save her rows and no more. Expected: her photos are sent too.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
own_disk 24m
start "$COUNTS_AND_VISITS"; mkdir disk/ana; on_disk ana
n=0
for command in sync push; do
  for room in 0 4 8 12 16; do
    photo "$((++n)).jpg" 1200000; edit ana "INSERT INTO visits VALUES ($n, attach('$W/$n.jpg'))"
    [ $command = push ] || save office "INSERT INTO counts VALUES ($n, 0, randomblob(9000))"
    cat /dev/zero >disk/filler 2>/dev/null; truncate -s "-${room}K" disk/filler
    does ana $command; rm disk/filler
    must on office sync; opens office $n $n.jpg || wrong "the office lacks the photo, after a $command with $room kB"
    must on ana sync
  done
done
