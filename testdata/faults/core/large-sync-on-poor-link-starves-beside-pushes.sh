#!/usr/bin/env bash
# Ana syncs a change of 150,000 rows over a satellite link, whose round trip is 0.7 s. The office, on a fast link, pushes one new
# row about every second. A push is to wait for the last round of a large entry's merge (docs/inside/protocol.md).
# Right: her sync is merged within 35 s, while the pushes go on. CONTROL=1: her round trip is 0.4 s.
# timed
. "$(dirname "$0")/../lib.sh"
aws_key survey a-long-enough-secret
serve_with
bucket_survey "CREATE TABLE samples (id INTEGER PRIMARY KEY); CREATE TABLE traps (id INTEGER PRIMARY KEY, n COUNTER);
  INSERT INTO traps SELECT i, 0 FROM ($(random_rows 1 150000))" ana
work office "UPDATE traps SET n = n + 1" && quiet ana sql "UPDATE traps SET n = n + 2" && quiet ana commit -m Traps || exit 2

python3 - "${AWS_ENDPOINT_URL#http://}" >link <<'END' &
import http.client, http.server, os, sys, time
one_way = 0.2 if os.environ.get("CONTROL") else 0.35
class Link(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    def setup(self):
        time.sleep(2 * one_way)  # a new connection costs a round trip
        super().setup()
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        time.sleep(one_way)
        host = http.client.HTTPConnection(sys.argv[1])
        host.request(self.command, self.path, body, dict(self.headers))
        answer = host.getresponse()
        body = answer.read()
        time.sleep(one_way)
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

AWS_ENDPOINT_URL=$(cat link) also ana || exit 2
AWS_ENDPOINT_URL=$(cat link) TABLETRAIL_AUTHOR="ana <ana@example.org>" "$T" -C ana sync --json --timeout 35s >ana.json 2>ana.log &
ana=$!; PIDS="$PIDS $ana"
for _ in $(seq 400); do grep -qs ^saved ana.log && break; sleep 0.05; done; grep -q ^saved ana.log || exit 2
for id in $(seq 99); do
  [ ! -s ana.json ] && quiet office sql "INSERT INTO samples VALUES ($id)" && quiet office commit -m Sample && quiet office push || break
  sleep 0.7
done
wait $ana
want "her sync, after $((id - 1)) pushes and $(field_of_input total_ms <ana.json) ms" "$(field_of_input outcome <ana.json)" landed
