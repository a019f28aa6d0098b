#!/usr/bin/env bash
# The office and Ana each add a site 2, with a jar 2. The curator keeps both jars, corrects the spelling of Ana's, and keeps both sites.
# Right: Ana's jar is at her mill, or the page refuses. Today it is at the ford. Control: the spelling stays.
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
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, name TEXT); CREATE TABLE jars (id INTEGER PRIMARY KEY, site INT REFERENCES sites, note TEXT)" ana
save office "INSERT INTO sites VALUES (2, 'ford'); INSERT INTO jars VALUES (2, 2, 'gravel')"
clash ana "INSERT INTO sites VALUES (2, 'mill'); INSERT INTO jars VALUES (2, 2, 'sillt')"
exits 3 on office review
keep_both sillt 3 || broke "the page refuses the jars"
triggered && must on office sql "UPDATE jars SET note = 'silt' WHERE id = 3"
keep_both mill 3 || { triggered && right "the page refuses"; broke "the page refuses"; }
want "the site of Ana's jar" "$(ask office "SELECT name FROM jars JOIN sites ON site = sites.id WHERE jars.id = 3")" mill
