#!/usr/bin/env bash
# The office adds the ford as site 2, and moves J1 there. Ana adds the mill as site 2, moves J1 there, and writes its note. The curator keeps both.
# Right: the page refuses, or J1 is asked about. Today it goes to the mill. Control: Ana writes no note, and the page does refuse.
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
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); INSERT INTO sites VALUES (1, 'weir');
  CREATE TABLE jars (id TEXT PRIMARY KEY, site INT REFERENCES sites, note TEXT); INSERT INTO jars VALUES ('J1', 1, NULL)" ana
triggered && note="'cracked'" || note=NULL
save office "INSERT INTO sites VALUES (2, 'ford'); UPDATE jars SET site = 2"
clash ana "INSERT INTO sites VALUES (2, 'mill'); UPDATE jars SET site = 2, note = $note"
exits 3 on office review
keep_both mill 3 || right "the page refuses"
asked office "table_name = 'jars'" || wrong "nothing asks where J1 is: $(ask office "SELECT * FROM jars")"
