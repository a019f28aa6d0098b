#!/usr/bin/env bash
# The office adds the ford as site 2, and renames the jars' column of reference. Ana adds the mill as site 2, with a jar. The curator keeps both.
# Right: the jar is at the mill, or the page refuses. Today it is at the ford, as it is if the table is renamed. Control: the note is renamed.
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
triggered && site=site_id renaming="site TO site_id" || site=site renaming="note TO remark"
save office "INSERT INTO sites VALUES (2, 'ford'); ALTER TABLE jars RENAME $renaming"
clash ana "INSERT INTO sites VALUES (2, 'mill'); INSERT INTO jars VALUES ('J2', 2, NULL)"
exits 3 on office review
keep_both mill 3 || { triggered && right "the page refuses"; broke "the page refuses"; }
want "the jar's site" "$(ask office "SELECT name FROM jars JOIN sites ON $site = sites.id WHERE jars.id = 'J2'")" mill
