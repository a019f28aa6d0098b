#!/usr/bin/env bash
# Five nodes of 0.3.0 are upgraded one by one. While node 5 is down, node 1 is replaced by an empty one, and catches up. Node 5 comes back.
# Later all lose power. Right: the cluster starts again, and has the value. It needs $UNFIXED. In the control node 5 stays up.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
[ -x "${UNFIXED:-}" ] || broke "UNFIXED must name a build of 0.3.0"
cluster 5
T=$UNFIXED up 1 2 3 4 5; ready 1 2 3 4 5; put 1 key real
for i in 1 2 3 4 5; do down $i; up $i; ready $i; done
if triggered; then down 5; fi
down 1; rm -r disk1; up 1; ready 1
if triggered; then up 5; ready 5; fi
put 1 later real
down 1 2 3 4 5; up 1 2 3 4 5
within 20 grep -qs http node2.url || { tail -n 1 node2.log; wrong "the cluster doesn't start"; }
ready 1 2 3 4 5
want "the value" "$(get 2 key)" "200 real"
