#!/usr/bin/env bash
# Tom checks a sound host over a link that changes one bit, once, in the download of the manifest. A pack that arrives so is read again.
# Right: the check does not say that the host is damaged. CONTROL=1: the link changes nothing.
# timed
. "$(dirname "$0")/../lib.sh"
aws_key survey a-long-enough-secret
serve_with
bucket_survey "CREATE TABLE samples (id INTEGER PRIMARY KEY, note TEXT)" tom

python3 - "${AWS_ENDPOINT_URL#http://}" >link <<'END' &
import http.client, http.server, os, sys
flips = [] if os.environ.get("CONTROL") else [1]
class Link(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        host = http.client.HTTPConnection(sys.argv[1])
        host.request(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))), dict(self.headers))
        answer = host.getresponse()
        body = bytearray(answer.read())
        if self.command == "GET" and self.path.endswith("/manifest") and len(body) > 1 and flips:
            body[len(body) // 2] ^= flips.pop()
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
AWS_ENDPOINT_URL=$(cat link) on tom verify --remote >heard 2>&1; cat heard
quiet office verify --remote || exit 2
want "lines that call the host damaged" "$(grep -c damaged heard)" 0
