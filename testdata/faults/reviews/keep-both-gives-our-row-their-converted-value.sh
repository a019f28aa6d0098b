#!/usr/bin/env bash
# The office adds the ford as site 2. Ana adds a column, and the mill as site 2, with a depth of 9. The curator turns the column's metres into
# centimetres, and keeps both. Right: the ford has no depth, or the page refuses. Today it has the mill's 900, and the mill has 9.
# Control: she converts the column afterwards.
# timed
. "$(dirname "$0")/../lib.sh"
# keep_both WORDS KEY: presses "They are two rows: keep both" in the office's page, on the first card that has these words, and confirms.
# It fails if the page refuses.
keep_both() {
  TABLETRAIL_AUTHOR="office <office@example.org>" "$T" -C office ui --no-browser >page 2>&1 & local pid=$! url code
  appears page; url=$(grep -o 'http://127.0.0.1:[^ ]*' page | head -1)
  [ -n "$url" ] || { kill $pid; broke "the page has no address"; }
  python3 - "$url" "$@" <<'END'
import json, sys, urllib.error, urllib.request
url, words, key = sys.argv[1:]
def call(seen):
    body = json.dumps({"Filter": {"Text": words}, "Key": [key], "Seen": seen}).encode()
    request = urllib.request.Request(url + "api/keep-both", body, {"Content-Type": "application/json", "Origin": "/".join(url.split("/")[:3])})
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))
try:
    call(call("")["seen"])
except urllib.error.HTTPError as e:
    sys.exit(e.read().decode())
END
  code=$?; kill $pid; wait $pid; rm page; return $code
}
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir')" ana
save office "INSERT INTO sites VALUES (2, 'ford')"
clash ana "ALTER TABLE sites ADD depth INT; INSERT INTO sites VALUES (2, 'mill', 9)"
exits 3 on office review
convert() { must on office sql "UPDATE sites SET depth = depth * 100"; }
if triggered; then convert; fi
keep_both mill 3 || { triggered && right "the page refuses"; broke "the page refuses"; }
triggered || convert
want "the depths" "$(ask office "SELECT name, ifnull(depth, 'none') FROM sites WHERE id > 1")" "ford,none mill,900"
