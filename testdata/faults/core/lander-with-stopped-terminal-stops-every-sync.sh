#!/usr/bin/env bash
# Cy's large sync waits in the queue. Tom syncs at a terminal, and merges it. Ben syncs one row meanwhile, so Tom is told that he
# is "now landing others' work". His terminal's output is then stopped, by Ctrl-S.
# Right: Ben has Cy's work within 30 s, as he is if Tom's whole program is paused or killed.
# CONTROL=1: Tom presses no key.
# timed
. "$(dirname "$0")/../lib.sh"
aws_key survey a-long-enough-secret
serve_with
bucket_survey "CREATE TABLE samples (id INTEGER PRIMARY KEY, note TEXT); CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER);
  INSERT INTO traps SELECT i, 0 FROM ($(random_rows 1 600000))" cy tom
work office "UPDATE traps SET n = n + 1" && quiet tom sync && q "$T" clone "$URL" ben || exit 2
quiet cy sql "UPDATE traps SET n = n + 2" && quiet cy commit -m Traps || exit 2
quiet ben sql "INSERT INTO samples VALUES (1, 'ben')" && quiet ben commit -m Tuesday || exit 2
reserve --rtt 150ms; lid cy || exit 2; reserve

GOMAXPROCS=1 TABLETRAIL_AUTHOR="tom <tom@example.org>" TERM=xterm python3 - "$T" >tom.pid <<'END' &
import os, pty, subprocess, sys
keyboard, screen = pty.openpty()
tom = subprocess.Popen([sys.argv[1], "-C", "tom", "sync"], stdin=screen, stdout=screen, stderr=screen)
def await_text(text, shown=b""):
    while text not in shown:
        shown += os.read(keyboard, 4096)
await_text(b"merging traps")
print(tom.pid, flush=True)
await_text(b"now landing")
if not os.environ.get("CONTROL"):
    os.write(keyboard, b"\x13")
while True:
    os.read(keyboard, 4096)
END
PIDS="$PIDS $!"; for _ in $(seq 2000); do [ -s tom.pid ] && break; sleep 0.01; done; [ -s tom.pid ] || exit 2
PIDS="$(cat tom.pid) $PIDS"
sleep 0.25 # Tom names himself the lander 0.4 s into the merge, and its bar shows after 0.3 s
until=$((SECONDS + 30)) # no one sync of his waits for Cy's rows, but Tom must land them or leave them to him
while [ "$(ask ben "SELECT min(n) FROM traps")" != 3 ] && [ $SECONDS -lt $until ]; do on ben sync --timeout $((until - SECONDS))s; done
want "the least count on Ben's laptop" "$(ask ben "SELECT min(n) FROM traps")" 3
