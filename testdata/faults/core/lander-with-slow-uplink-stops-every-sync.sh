#!/usr/bin/env bash
# Ana's saved sync clashes in 40,000 rows. Tom lands it, and must upload the commits that hold those rows, at 15 kB/s.
# Ben, on a fast link, then syncs one row. A lander that only waits for its link is to hand over (docs/inside/protocol.md says so of downloads).
# Right: Ben's row is merged within 30 s. CONTROL=1: Tom's program is paused once that upload has begun.
# timed
. "$(dirname "$0")/../lib.sh"
aws_key survey a-long-enough-secret
serve_with
bucket_survey "CREATE TABLE samples (id INTEGER PRIMARY KEY, note TEXT); INSERT INTO samples $(random_rows 1 40000)" ana ben tom
work office "UPDATE samples SET note = hex(randomblob(24))" && quiet tom sync && quiet ben sync  || exit 2
quiet ana sql "UPDATE samples SET note = hex(randomblob(24))" && quiet ben sql "INSERT INTO samples VALUES (0, 'ben')" || exit 2
reserve --rtt 150ms; lid ana -m Monday || exit 2; reserve

python3 - "${AWS_ENDPOINT_URL#http://}" >link <<'END' &
import http.client, http.server, sys, threading, time
up = threading.Lock()
class Link(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    def do_GET(self):
        size, body = int(self.headers.get("Content-Length", 0)), b""
        if size > 100000:
            open("uploading", "w").close()
        while len(body) < size:
            part = self.rfile.read(min(size - len(body), 1000))
            if not part:
                return
            body += part
            with up:
                time.sleep(len(part) / 15000)
        host = http.client.HTTPConnection(sys.argv[1])
        host.request(self.command, self.path, body, dict(self.headers))
        answer = host.getresponse()
        body = answer.read()
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() not in ("content-length", "transfer-encoding"):
                self.send_header(name, value)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)
    do_PUT = do_DELETE = do_GET
link = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Link)
link.handle_error = lambda *_: None
print(f"http://127.0.0.1:{link.server_port}", flush=True)
link.serve_forever()
END
PIDS="$PIDS $!"; for _ in $(seq 200); do [ -s link ] && break; sleep 0.05; done; [ -s link ] || exit 2

AWS_ENDPOINT_URL=$(cat link) also tom || exit 2
AWS_ENDPOINT_URL=$(cat link) TABLETRAIL_AUTHOR="tom <tom@example.org>" "$T" -C tom sync >tom.log 2>&1 &
tom=$!; PIDS="$PIDS $tom"
for _ in $(seq 500); do [ -e uploading ] && break; sleep 0.05; done; [ -e uploading ] || { cat tom.log; exit 2; }
sleep 1 # by which he has named himself the lander
[ -z "${CONTROL:-}" ] || kill -STOP $tom
on ben sync -m Tuesday --timeout 30s --json >ben.json
want "the outcome of Ben's sync" "$(field_of_input outcome <ben.json)" landed
