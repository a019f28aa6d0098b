#!/usr/bin/env bash
# A backup is being copied back in order of name, and has got as far as the manifest. Ben syncs, is told to recover the host, and does. The copy then ends.
# The office recovers again, syncs and cleans up. Expected: the photo, which only the backup had, can be opened. CONTROL=1: Ben syncs after the copy has ended.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT, photo FILE)" ana ben
head -c 50000 /dev/urandom >weir.jpg; save ana "INSERT INTO t VALUES (0, '', attach('weir.jpg'))"; rm -rf ana
for i in $(seq 20); do save office "INSERT INTO t VALUES ($i, hex(randomblob(600)), NULL)"; done
backup; save ben "INSERT INTO t VALUES (100, 'Tuesday', NULL)"
rm -rf host; mkdir host; must cp -r backup/{files,home,manifest} host
triggered && mend ben
must cp -r backup/{packs,shipments} host
mend ben; does office remote recover; mend office; runs office verify --remote --repair; does office gc --remote
echo "pieces of photos on the host: $(find host/files -type f | wc -l)"
look; runs new sql "SELECT writefile('opened.jpg', photo) FROM t WHERE id = 0"
cmp -s weir.jpg opened.jpg || wrong "the photo that the backup put back is gone"
