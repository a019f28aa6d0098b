#!/usr/bin/env bash
# O27. Ana saves a photo with 0.3.0 ($UNFIXED), and her laptop is lost. The office upgrades. The host's manifest is then put back from a backup
# of before the photo, and the office recovers the host, which still has every byte of it.
# Expected: a new laptop opens the photo. CONTROL=1: the photo was saved by the new program.
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T; if triggered; then T=$(realpath "${UNFIXED:?give a build of 62ddca3f}"); fi
start "CREATE TABLE pics (id TEXT PRIMARY KEY, photo FILE)" ana
backup
head -c 700000 /dev/urandom >weir.jpg
save ana "INSERT INTO pics VALUES ('weir', attach('$W/weir.jpg'))"; rm -rf ana
T=$new
save office "CREATE TABLE more (id TEXT PRIMARY KEY)"
must cp backup/manifest host/manifest
does office remote recover; does office sync
look
does new sql "SELECT writefile('$W/opened.jpg', photo) FROM pics"; cmp weir.jpg opened.jpg || wrong "other bytes"
does new verify --remote
