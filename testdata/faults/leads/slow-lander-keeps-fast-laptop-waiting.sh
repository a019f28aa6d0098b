#!/usr/bin/env bash
# Ana saves about 3 MB, and closes her laptop. Tom syncs over a link of 20 KB/s, and becomes the lander. The office has a fast link, and could merge
# her work in a second. Expected: its sync is up to date within 20 s. CONTROL=1: Tom doesn't sync.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
on_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana tom
save office "INSERT INTO t VALUES (0, $BIG)"; must on tom sync
python3 - "${url##*:}" >slow.url 2>slow.errors <<'END' &
import socket, sys, threading, time
listener, turn = socket.create_server(("127.0.0.1", 0)), threading.Lock()
print("http://127.0.0.1:%d" % listener.getsockname()[1], flush=True)
def relay(source, target):
    with source, target:
        while data := source.recv(1024):
            with turn:
                time.sleep(len(data) / 20000)
            target.sendall(data)
while True:
    near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(sys.argv[1])))
    for ends in (near, far), (far, near):
        threading.Thread(target=relay, args=ends, daemon=True).start()
END
within 10 grep -qs http slow.url || broke "no link"; loopback "$(cat slow.url)"
through tom "$(cat slow.url)"
edit ana "WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 300) INSERT INTO t SELECT i, $BIG FROM s"
rule ana drop 'GET .*/(packs|joined)/'; begin ana sync; within 20 grep -q '^saved' ana.said || broke "Ana never saved"; stop $pid
if triggered; then
  edit tom "INSERT INTO t VALUES (1000, 'tom')"; begin tom sync
  within 20 grep -q '^merged' tom.said || broke "Tom's work never landed"
fi
edit office "INSERT INTO t VALUES (1001, 'office')"; does office sync --timeout 20s
want "rows on the office's laptop" "$(ask office "SELECT count(*) FROM t WHERE id BETWEEN 1 AND 300")" 300
