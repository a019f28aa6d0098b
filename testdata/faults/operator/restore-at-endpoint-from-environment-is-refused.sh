#!/usr/bin/env bash
# A team names its server in AWS_ENDPOINT_URL, as docs/inside/bucket-server.md shows. The server is lost, and the backup is uploaded to a new one.
# The curator changes the variable, and gives the four commands of docs/guides/backups.md, "Restoring at a new address".
# Expected: they work, and a new clone has the row from after the backup. CONTROL=1: the endpoints are given with --endpoint.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
point() { [[ $url =~ ^http://127\.0\.0\.1:[0-9]+$ ]] || broke "no server"; if triggered; then export AWS_ENDPOINT_URL=$url; else flag=(--endpoint "$url"); fi; }
flag=(); serve first; point
must "$T" init office; must on office remote add origin $S3 "${flag[@]}"; save office "CREATE TABLE counts (id INTEGER PRIMARY KEY)"; rules
for key in $(http "$url/surveys?list-type=2" | grep -o '<Key>[^<]*' | cut -c6-); do must http -f --create-dirs -o "backup/$key" "$url/surveys/$key"; done
save office "INSERT INTO counts VALUES (1)"
stop $server; serve second; point
for key in $(cd backup; find rivers -type f); do must http -f -X PUT --data-binary "@backup/$key" "$url/surveys/$key"; done
does office remote set origin $S3 "${flag[@]}"; does office remote recover; does office remote home origin --force; does office sync
look $S3 "${flag[@]}"; want "the rows of a new clone" "$(ask new "SELECT id FROM counts")" 1
