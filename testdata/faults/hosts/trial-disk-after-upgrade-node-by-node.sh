#!/usr/bin/env bash
# A cluster of 0.3.0 was tried out, and node 3's folder was backed up. It was then started afresh, and is now upgraded node by node.
# Later all three are restarted, and node 3 is on the trial's backup. It needs $UNFIXED.
# Right: node 3 is refused, and once it is on an empty folder the cluster has the real value. The control upgrades all three at once.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
[ -x "${UNFIXED:-}" ] || broke "UNFIXED must name a build of 0.3.0"
old() { T=$UNFIXED up "$@"; }
cluster 3
old 1 2 3; ready 1 2 3
for i in 1 2 1 2 1 2 1 2 1 2 3; do down $i; old $i; ready $i; done
put 3 key trial; down 1 2 3; mv disk3 backup; rm -r disk1 disk2
old 1 2 3; ready 1 2 3; put 1 key real
if triggered; then for i in 1 2 3; do down $i; up $i; ready $i; done; else down 1 2 3; up 1 2 3; ready 1 2 3; fi
put 1 later real
down 1 2 3; rm -r disk3; mv backup disk3; up 1 2 3
judged() { grep -qs http node3.url || grep -qs 'different clusters' node3.log; }
within 20 judged || broke "node 3 says nothing"
if ! grep -qs http node3.url; then down 3; rm -r disk3; up 3; fi
ready 1 2 3
want "the values" "$(get 1 key), $(get 1 later)" "200 real, 200 real"
