#!/usr/bin/env bash
# Tom is the lander, on a link with a round trip of 0.2 s and 50 kB/s down. The office pushes a side branch of 3 MB.
# Ben, on a fast link, then syncs one row of main. A lander "that has only waited for downloads for 5 s" hands over (docs/inside/protocol.md).
# Right: Ben's row is merged within 30 s. CONTROL=1: the office sends that branch with sync, and so through the queue.
# timed
. "$(dirname "$0")/../lib.sh"
aws_key survey a-long-enough-secret
serve_with
bucket_survey "CREATE TABLE samples (id INTEGER PRIMARY KEY, note TEXT)" ben cy tom
work office "INSERT INTO samples $(random_rows 1 1000)" || exit 2
quiet office switch -c archive && quiet office sql "INSERT INTO samples SELECT i, hex(randomblob(3000)) FROM ($(random_rows 1001 2000))" && quiet office commit -m Archive || exit 2
quiet ben sql "INSERT INTO samples VALUES (-1, 'ben')" && quiet tom sql "INSERT INTO samples VALUES (-2, 'tom')" || exit 2

python3 - "${AWS_ENDPOINT_URL#http://}" >link <<'END' &
import http.client, http.server, sys, threading, time
down = threading.Lock()
class Link(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        time.sleep(0.2)
        host = http.client.HTTPConnection(sys.argv[1])
        host.request(self.command, self.path, body, dict(self.headers))
        answer = host.getresponse()
        body = answer.read()
        if len(body) > 60000:
            open("downloading", "w").close()
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() not in ("content-length", "transfer-encoding"):
                self.send_header(name, value)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        for at in range(0, len(body), 1000):
            with down:
                time.sleep(min(len(body) - at, 1000) / 50000)
            self.wfile.write(body[at:at + 1000])
    do_PUT = do_DELETE = do_GET
link = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Link)
link.handle_error = lambda *_: None
print(f"http://127.0.0.1:{link.server_port}", flush=True)
link.serve_forever()
END
PIDS="$PIDS $!"; for _ in $(seq 200); do [ -s link ] && break; sleep 0.05; done; [ -s link ] || exit 2

AWS_ENDPOINT_URL=$(cat link) also tom || exit 2
AWS_ENDPOINT_URL=$(cat link) TABLETRAIL_AUTHOR="tom <tom@example.org>" "$T" -C tom sync -m Monday >tom.log 2>&1 &
PIDS="$PIDS $!"
tom_says() { for _ in $(seq 1500); do grep -qs "$1" tom.log && return; sleep 0.01; done; exit 2; }
tom_says ^saved
# Cy's syncs keep Tom at work until he has caught up. After as many he stays for 3 s more.
for id in $(seq 10 19); do quiet cy sql "INSERT INTO samples VALUES (-$id, 'cy')" && q lid cy -m Monday || exit 2; done
tom_says "up to date"
if [ -n "${CONTROL:-}" ]; then lid office; else on office push origin archive; fi || exit 2
for _ in $(seq 100); do [ -e downloading ] && break; sleep 0.05; done; [ -e downloading ] || exit 2 # Tom had left
on ben sync -m Tuesday --timeout 30s --json >ben.json
want "the outcome of Ben's sync" "$(field_of_input outcome <ben.json)" landed
