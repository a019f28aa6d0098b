#!/usr/bin/env bash
# B171. A survey of 0.5.0 has a curator. Her first sync with the new program runs out of time while it downloads Ana's work. It needs OLD5.
# Right: the home is converted, so that upgraded Ana can save. Or else that sync fails, or says that it has not upgraded the home.
# CONTROL=1: her download doesn't stall.
# timed
[ -x "${OLD5:-}" ] && OLD5=$(realpath "$OLD5") || { echo "the set-up broke: name a build of edda767b in OLD5"; exit 2; }
. "$(dirname "$0")/../../lib.sh"
own_settings
new=$T T=$OLD5
start_bucket "CREATE TABLE t (b BLOB)" ana
rules; must on ana sync; save ana "INSERT INTO t VALUES (randomblob(100000))"
T=$new
triggered && rule link hold 'GET .*/packs/'
run on office sync --timeout "$(pick 3s 30s)"; lift link
((code == 0)) || right "the sync fails"
! grep -qiE 'upgrad|convert' <<<"$said" || right "the sync tells of it"
edit ana "INSERT INTO t VALUES (x'00')"; run on ana sync
want "the exit code of Ana's sync" $code 0
