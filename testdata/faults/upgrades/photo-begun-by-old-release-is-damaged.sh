#!/usr/bin/env bash
# O27. Ana's sync with 0.3.0 ($UNFIXED) is cut short while her photo goes up. She upgrades, and syncs again, which says that all is saved.
# Expected: a new laptop opens the photo, and `verify --remote` finds no damage. CONTROL=1: the first sync is also made by the new program.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
new=$T; if triggered; then T=$(realpath "${UNFIXED:?give a build of 62ddca3f}"); fi
on_bucket "CREATE TABLE pics (id TEXT PRIMARY KEY, photo FILE)" ana
head -c 2500000 /dev/urandom >weir.jpg
edit ana "INSERT INTO pics VALUES ('weir', attach('$W/weir.jpg'))"
rule ana drop 'PUT .*/files/.*/3$'; begin ana sync; caught ana; stop $pid; lift ana
T=$new
runs ana sync; ((code == 0)) || wrong "exit $code"
runs ana files
look $S3 --endpoint "$url"
does new sql "SELECT writefile('$W/opened.jpg', photo) FROM pics"; cmp weir.jpg opened.jpg || wrong "other bytes"
does new verify --remote
