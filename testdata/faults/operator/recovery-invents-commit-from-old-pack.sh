#!/usr/bin/env bash
# One bit turns in the manifest, inside the last small sync, which 0.3.0 made. The office upgrades and runs `remote recover`, and both laptops sync.
# Expected: wherever the bit was, the host is then sound, and nothing waits for review. The laptops have every true commit.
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
P=
size=$(wc -c <host/manifest); mkdir before; cp -a host office ana before
places=$(seq $((from + 8)) 24 $((size - 1)) | head -18); control && places=$((size - 1))
for at in $places; do
  rm -rf host office ana; cp -a before/* .
  flip host/manifest "$at"
  quiet office remote recover; for n in office ana office; do quiet $n sync; done
  quiet office verify --remote && [ -z "$(waiting)" ] && continue
  echo "byte $at of $size:"; on office review --list; on office review; on office verify --remote --repair; on office remote recover
  quiet office verify --remote || { echo "the host stays damaged"; exit 1; }
  madeup=1
done
want "a commit that nobody made waited for review" "${madeup:-0}" 0
