#!/usr/bin/env bash
# K11. Ana's sync of lab with 0.4.0 ($OLD4) is saved, and still in the queue. It clashes with the office's value there. The office then deletes lab.
# Right: the deletion is refused, since work waits for lab. After the next sync lab has the office's value, and Ana's waits for review.
# CONTROL=1: a sync has merged the queue before the deletion is tried.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T T=${OLD4:?give a build of 7b87ae2c}
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO t VALUES (1, 'old')"
must on office switch -c lab; must on office sync
must "$T" clone $S3 ana --endpoint "$via"; must on ana switch lab
save office "UPDATE t SET note = 'office'; INSERT INTO t VALUES (2, $BIG)"
edit ana "UPDATE t SET note = 'ana'"; saved_only ana
T=$new; must on office switch main
if triggered; then must on office fetch; else must on office sync; fi
runs office push --delete origin lab; deletion=$code
must on office sync
echo "lab now has: $(on office sql --at origin/lab --format csv "SELECT note FROM t WHERE id = 1" | tail -n 1)"
((deletion != 0)) || wrong "lab was deleted while saved work waited for it"
