#!/usr/bin/env bash
# D11. Ana's work has landed on a sound host, and her laptop is lost. The office runs `remote recover` over a link that changes one bit in two downloads
# of her pack. It then syncs, recovers again and cleans up over a good link. Expected: Ana's row is on main or waits for review. CONTROL=1: the link changes nothing.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
# garbling PATTERN: starts a link to the server at $url, which changes one bit in the first two downloads that match. It is at $link.
garbling() {
  python3 - "${url#http://}" "$1" >garbling.url <<'END' &
import http.client, http.server, os, re, sys
flips = [] if os.environ.get("CONTROL") == "1" else [1, 1]
class Link(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    def do_GET(self):
        host = http.client.HTTPConnection(sys.argv[1])
        host.request(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))), dict(self.headers))
        answer = host.getresponse()
        body = bytearray(answer.read())
        if self.command == "GET" and re.search(sys.argv[2], self.path) and answer.status < 300 and body and flips and os.path.exists("garble"):
            open("garbled", "w").close()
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
  within 10 grep -qs http garbling.url || broke "no link"; link=$(cat garbling.url); loopback "$link"
}
on_bucket "CREATE TABLE t (id TEXT PRIMARY KEY, v TEXT)" ana
garbling /packs/; through office "$link"
save ana "INSERT INTO t VALUES ('ana', $BIG)"; rm -rf ana
touch garble; runs office remote recover; rm garble
! triggered || [ -e garbled ] || broke "nothing was garbled"
does office sync; does office remote recover; does office sync; does office verify --remote; does office gc --remote --grace 0s
look $S3 --endpoint "$url"
want "Ana's row, on main or waiting" "$(anywhere "SELECT id FROM t")" ana
