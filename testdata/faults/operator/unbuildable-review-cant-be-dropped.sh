#!/usr/bin/env bash
# A recovery by 0.3.0 has saved a bad bit, on a review branch that nobody can build. The office upgrades, and recovers the host again.
# Expected: reviews work, and the host is sound. The control leaves the manifest alone.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
P=${UNFIXED:?give a build of 62ddca3f}
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY, n COUNTER); CREATE TABLE visits (id INTEGER PRIMARY KEY); INSERT INTO counts VALUES (1, 10)"
cloned ana
# last prints where the manifest's last pack starts, and fails if that is laid out by column, which has a digest.
last() { python3 -c '
import sys
d = open("host/manifest", "rb").read(); at = d.rfind(b"TTPK"); i = at + 5
while at >= 0 and d[i] & 128: i += 1
print(max(at, 0)); sys.exit(at < 0 or d[i + 1] == ord("C"))'; }
for i in $(seq 30); do
  n=ana; [ $((i % 2)) = 0 ] && n=office
  send $n "UPDATE counts SET n = n + 5; INSERT INTO visits VALUES ($i)"
  from=$(last) && break
done
must on office sync; must on ana sync
mkdir before; cp -a host office ana before
spoil() {
  for at in $(seq $((from + 8)) 7 $(($(wc -c <host/manifest) - 1))); do
    rm -rf host office ana; cp -a before/* .
    flip host/manifest "$at"
    quiet office remote recover; quiet office sync
    on office review --list 2>&1 | grep -q "building commit" && return
  done
  echo "set-up broke: no bad bit gave such a branch"; exit 2
}
control || spoil
P=
on office sync; on office remote recover; on office sync
on office review --list && on office verify --remote && on ana sync && on ana review --list || exit 1
