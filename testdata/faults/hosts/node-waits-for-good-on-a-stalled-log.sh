#!/usr/bin/env bash
# Node 3 is replaced by an empty one. The connection on which it copies another's log stalls once, after the answer has begun.
# Every other connection works. Right: it gives that call up, and joins within 45 s. In the control nothing stalls.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
cluster 3; up 1 2 3; ready 1 2 3; put 1 key real
down 3; rm -r disk3
python3 - "${CONTROL:-}" "${peer[1]}" "${peer[2]}" >relays <<'END' &
import select, socket, sys, threading, time
stalls = threading.Semaphore(0 if sys.argv[1] == "1" else 1)
def relay(near, target):
    host, port = target.split(":")
    with near, socket.create_connection((host, int(port))) as far:
        stall = False
        while True:
            for source in select.select([near, far], [], [])[0]:
                data = source.recv(65536)
                if not data:
                    return
                if source is near and data.startswith(b"POST /image"):
                    stall = stalls.acquire(blocking=False)
                if source is far and stall:
                    near.sendall(data[:data.index(b"\r\n\r\n") + 5])
                    open("stalled", "w").close()
                    time.sleep(120)
                (far if source is near else near).sendall(data)
def serve(server, target):
    while True:
        threading.Thread(target=relay, args=(server.accept()[0], target)).start()
threading.excepthook = lambda _: None
servers = [socket.create_server(("127.0.0.1", 0)) for _ in sys.argv[2:]]
print(",".join("127.0.0.1:%d" % s.getsockname()[1] for s in servers), flush=True)
for pair in zip(servers, sys.argv[2:]):
    threading.Thread(target=serve, args=pair).start()
END
within 10 grep -qs 127 relays || broke "no relay"
peers=$(cat relays),${peer[3]} up 3
if triggered; then within 10 test -e stalled || broke "nothing stalled"; fi
within 45 grep -qs http node3.url || { cat node3.log; wrong "node 3 has not joined, and reaches $(gauge 3 nodes_reachable) nodes"; }
want "the value" "$(get 3 key)" "200 real"
