# Buckets and the links to them. Each is a server that the script starts, on loopback.

S3=s3://surveys/rivers URL=s3://survey/rivers GS=gs://surveys/rivers
# aws_key ID SECRET: puts it in the environment. made_up_keys does so for Google too.
aws_key() { export AWS_ACCESS_KEY_ID=$1 AWS_SECRET_ACCESS_KEY=$2; }
made_up_keys() { aws_key made-up made-up; export GOOGLE_OAUTH_ACCESS_TOKEN=made-up; }
# loopback URL: ends the case unless that is the address of a server on this machine.
loopback() { [[ $1 =~ ^http://127\.0\.0\.1:[0-9]+$ ]] || broke "no server's address: '$1'"; }
http() { curl -s --noproxy '*' -m 5 "$@"; }

# serve DIR: runs `bucket serve`, at $url. proxy NAME: runs proxy.py before that, at $via.
serve() {
  "$T" bucket serve --dir "$1" --listen "127.0.0.1:$(free_port)" >"$1.url" 2>"$1.log" & server=$!
  within 10 grep -qs http "$1.url" || broke "no server"; url=$(cat "$1.url")
}
proxy() {
  python3 "$FAULTS/lib/proxy.py" "$1" "$url" "$(free_port)" >"$1.url" 2>"$1.errors" &
  within 10 grep -qs http "$1.url" || broke "no proxy"; via=$(cat "$1.url")
}
# rule NAME ACTION PATTERN: see proxy.py. caught NAME waits for a request that matches, and lift NAME ends the rule.
rule() { rm -f "$1.caught"; echo "$2 $3" >"$1.next"; mv "$1.next" "$1.rule"; }
caught() { within 15 test -e "$1.caught" || broke "$1 caught no request"; }
lift() { rm -f "$1.rule"; }
# start_bucket SQL NAME...: is start with a bucket as the host. All reach it through the proxy "link".
start_bucket() {
  serve bucket; proxy link; [ -n "$via" ] || broke "no endpoint"
  must "$T" init office; must on office remote add origin $S3 --endpoint "$via"; save office "$1"; shift
  local n; for n; do must "$T" clone $S3 "$n" --endpoint "$via"; done
}
# on_bucket SQL NAME...: is start_bucket, with each laptop behind a proxy that has its name. The server asks for no key.
on_bucket() {
  AWS_ACCESS_KEY_ID= AWS_SECRET_ACCESS_KEY= serve bucket; loopback "$url"; proxy office; loopback "$via"
  must "$T" init office; must on office remote add origin $S3 --endpoint "$via"; save office "$1"; shift
  local n; for n; do proxy "$n"; loopback "$via"; must "$T" clone $S3 "$n" --endpoint "$via"; must also "$n"; done
}
# through NAME URL: that laptop reaches the home at this endpoint from now on.
through() { must on "$1" remote set origin $S3 --endpoint "$2"; must also "$1"; }
# apart NAME: gives that laptop a proxy of its own, with the same name.
apart() { proxy "$1-link"; [ -n "$via" ] || broke "no endpoint"; must on "$1" remote set origin $S3 --endpoint "$via"; must also "$1"; }
# newcomer: a new clone, called new, which has synced. What it printed is in $said.
newcomer() { rm -rf new; said=$("$T" clone $S3 new --endpoint "$url" 2>&1 && also new && on new sync 2>&1); }
# restart COMMAND...: runs it while `bucket serve` is down. put_back_bucket restores the folder "backup".
restart() {
  stop $server; "$@"
  "$T" bucket serve --dir bucket --listen "${url#http://}" >again.url 2>/dev/null & server=$!
  within 10 grep -qs http again.url || broke "no server"; rm again.url
}
put_back_bucket() { rm -rf bucket; cp -a backup bucket; }
# outrun NAME ARG -- COMMAND...: that laptop must say "saved", though the command gets in ahead of each of its swaps, or in a control of the first.
outrun() {
  local name=$1 try actions=(hold stall); rule "$name-link" hold 'PUT .*/manifest'; begin "$name" "$2"; shift 3
  for try in 1 2 3 4 5; do
    within 35 eval 'test -e "$name-link.caught" || ended $pid' || broke "$name tries no swap"
    grep -qs '^saved' "$name.said" && break
    "$@"; triggered || break
    rule "$name-link" "${actions[try % 2]}" 'PUT .*/manifest'
  done
  ((try < 5)) || wrong "$name has lost every swap, and is not saved"
  lift "$name-link"; wait $pid || wrong "$(cat "$name.said")"
}
# saved_only NAME: the laptop's lid is closed at `saved`, with its work still in the queue. It must have a pack to download.
saved_only() {
  rule link drop 'GET .*/packs/'; begin "$1" sync
  within 15 grep -q '^saved' "$1.said" || broke "$1 never saved"; stop $pid; lift link
}
# objects: lists the survey's files in the bucket. download and upload copy them, as a cloud's own tool would.
objects() { curl -fs "$url/surveys?list-type=2&prefix=rivers/" | grep -o '<Key>[^<]*' | cut -c 6-; }
download() { local f; for f in $(objects); do must curl -fs --create-dirs -o "$1/$f" "$url/surveys/$f"; done; }
upload() {
  local f
  for f in $(objects); do must curl -fs -X DELETE "$url/surveys/$f"; done
  for f in $(cd "$1" && find rivers -type f); do must curl -fs -X PUT --data-binary "@$1/$f" "$url/surveys/$f"; done
}

# serve_with FLAGS...: starts a bucket on a free loopback port, and points every later command at it.
serve_with() {
  : >url; "$T" bucket serve --dir bucket --listen 127.0.0.1:0 "$@" >url 2>bucket.log &
  SERVER=$!; PIDS="$PIDS $SERVER"
  serving url
  export AWS_ENDPOINT_URL=$(grep -o 'http://127.0.0.1:[0-9]*' url); [ -n "$AWS_ENDPOINT_URL" ] || exit 2
}
# reserve FLAGS...: restarts that bucket on the same files, with other flags.
reserve() { kill "$SERVER"; wait "$SERVER" 2>/dev/null; PIDS=${PIDS/ $SERVER/}; serve_with "$@"; local n; for n in */.tabletrail; do also "${n%/*}" || exit 2; done; }
# bucket_survey SQL NAME...: as start, but on that bucket.
bucket_survey() {
  q "$T" init office; quiet office remote add origin "$URL"; work office "$1"; shift
  for n in "$@"; do q "$T" clone "$URL" "$n" || exit 2; done
}

# bucket NAME: serves the folder NAME as a bucket, and sets $endpoint. bucket.py says what the file NAME.hook does.
bucket() {
  python3 "$FAULTS/lib/bucket.py" "$W/$1" "$W/$1.port" "$W/$1.hook" & started+=" $!"; disown
  within 10 test -s "$1.port" || exit 2
  endpoint=http://127.0.0.1:$(cat "$1.port")
}
# start_on_bucket SQL NAME...: start, with a bucket called host that the environment names.
start_on_bucket() {
  bucket host; export AWS_ENDPOINT_URL=$endpoint
  q "$T" init office; quiet office remote add origin s3://survey/rivers; work office "$1"; shift
  for n in "$@"; do q "$T" clone s3://survey/rivers "$n" || exit 2; done
}

# gate: puts s3:// on a stand-in host behind a proxy, both on loopback. Each swap of the manifest that is signed with the key
# `gated` writes the file `paused`, and waits for the file `go`. That holds its hedges too.
gate() {
  "$T" bucket serve --dir data --listen 127.0.0.1:0 >url 2>/dev/null &
  appears url
  python3 - "$(grep -o '127.0.0.1:[0-9]*' url)" <<'END' 2>/dev/null &
import http.client, http.server, os, pathlib, sys, time
class Proxy(http.server.BaseHTTPRequestHandler):
    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "PUT" and "manifest" in self.path and "=gated/" in self.headers.get("Authorization", ""):
            pathlib.Path("paused").write_text("1")
            while not os.path.exists("go"): time.sleep(0.02)
        host = http.client.HTTPConnection(sys.argv[1])
        host.request(self.command, self.path, body, dict(self.headers))
        answer = host.getresponse()
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() not in ("transfer-encoding", "connection"): self.send_header(name, value)
        self.end_headers()
        self.wfile.write(answer.read())
    do_GET = do_PUT = do_HEAD = do_DELETE = do_POST = relay
server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Proxy)
pathlib.Path("port").write_text(str(server.server_port))
server.serve_forever()
END
  appears port; export AWS_ENDPOINT_URL=http://127.0.0.1:$(cat port)
}
# start_gated SQL NAME...: as start, on that host.
start_gated() {
  gate; q "$T" init office; must on office remote add origin s3://surveys/rivers; save office "$1"; shift
  local n; for n; do q "$T" clone s3://surveys/rivers "$n" || broke "clone"; done
}

# narrow NAME: runs narrow.py before the server, at $via. shape NAME WORDS...: sets that link.
narrow() {
  python3 "$FAULTS/lib/narrow.py" "$1" "$url" "$(free_port)" >"$1.url" 2>"$1.errors" &
  within 10 grep -qs http "$1.url" || broke "no link"; via=$(cat "$1.url")
}
shape() { echo "${*:2}" >"$1.next"; mv "$1.next" "$1.link"; sleep 0.15; }
sent() { cut -d' ' -f1 "$1.bytes"; }
received() { cut -d' ' -f2 "$1.bytes"; }
# start_narrow SQL NAME...: is start with a bucket as the host. Each laptop has a link of its own name.
start_narrow() {
  serve bucket; narrow office
  must "$T" init office; must on office remote add origin $S3 --endpoint "$via"; save office "$1"; shift
  local n; for n; do narrow "$n"; XDG_CONFIG_HOME=$W/settings/$n must "$T" clone $S3 "$n" --endpoint "$via"; must also "$n"; done
}

# on_google SQL NAME...: is start, with google.py as the host.
on_google() {
  python3 "$FAULTS/lib/google.py" >google.url 2>google.errors & within 10 grep -qs http google.url || broke "no server"
  url=$(cat google.url); loopback "$url"; export STORAGE_EMULATOR_HOST=$url
  must "$T" init office; must on office remote add origin $GS; save office "$1"; shift
  local n; for n; do must "$T" clone $GS "$n"; done
}
# mock_cloud: a server at $ENDPOINT, on a free loopback port. It refuses every request, and writes it in the file "requests".
mock_cloud() {
  python3 - >port 2>requests <<'END' &
import http.server, sys
class Refuse(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        print(self.path, self.headers, file=sys.stderr, flush=True)
        self.send_response(403)
        self.send_header("x-ms-error-code", "AuthenticationFailed")
        self.send_header("x-ms-request-id", "1")
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(b'{"error": {"code": 403, "message": "denied", "errors": [{"reason": "forbidden"}]}}')
server = http.server.HTTPServer(("127.0.0.1", 0), Refuse)
print(server.server_port, flush=True)
server.serve_forever()
END
  server=$!; within 10 test -s port || broke "no server"
  ENDPOINT=http://127.0.0.1:$(cat port)
}
# minio DIR [PORT]: runs MinIO, which $MINIO_BIN names, at $url. It has the bucket of $S3.
minio() {
  [ -x "${MINIO_BIN:-}" ] || broke "name MinIO in MINIO_BIN"
  export AWS_ACCESS_KEY_ID=office AWS_SECRET_ACCESS_KEY=a-made-up-secret
  local port=${2:-$(free_port)}; [ -n "$port" ] || broke "no port"; url=http://127.0.0.1:$port
  mkdir -p "$1"
  MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_BROWSER=off \
    "$MINIO_BIN" server --quiet --certs-dir "$W/certs" --address "127.0.0.1:$port" "$W/$1" >"$1.log" 2>&1 & server=$!
  within 20 q curl -f "$url/minio/health/cluster" || broke "no MinIO"
  q s3 -X PUT "$url/surveys"
}
s3() { curl -sS --aws-sigv4 aws:amz:us-east-1:s3 -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -H x-amz-content-sha256:UNSIGNED-PAYLOAD "$@"; }
# start_minio NAME...: is start, with the table of counts and MinIO as the host.
start_minio() {
  minio disk; must "$T" init office; must on office remote add origin $S3 --endpoint "$url"; save office "$COUNTS"
  local n; for n; do must "$T" clone $S3 "$n" --endpoint "$url"; done
}
