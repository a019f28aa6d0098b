#!/usr/bin/env bash
# P31; cleanup.md: "a laptop that has some of `main` to put back must sync before it can push". The host is restored and recovered, and Ben pushes.
# Right: if the refusal advises a pull, the push works after one. Control: he syncs instead.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE t (id INTEGER PRIMARY KEY)"; cloned ben; cp -r host backup
send ben "INSERT INTO t VALUES (1)"
rm -r host; cp -r backup host; must on ben remote recover
must on ben sql "INSERT INTO t VALUES (2)"; must on ben commit -m work
heard=$(on ben push 2>&1) && exit 0
echo "$heard"; grep -q pull <<<"$heard" || exit 0
if control; then must on ben sync; else must on ben pull; fi
on ben push; want "the second push's exit code" $? 0
