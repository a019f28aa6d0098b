#!/usr/bin/env bash
# T18. On an encrypted host the office revokes Ben on Tuesday. Monday's backup is restored. Dev, a curator who missed Tuesday, revokes
# Cat and then saves a row. Ana recovers and syncs, as her laptop tells her to. Right: Cat can't read Dev's row.
# CONTROL=1: nobody is revoked on Tuesday.
. "$(dirname "$0")/../../lib.sh"
own_settings
must "$T" init office; mkdir host; must on office remote add origin "$W/host" --encrypt
save office "CREATE TABLE notes (x TEXT PRIMARY KEY)"; rules curators office@example.org,dev@example.org
for n in ana ben cat dev; do joins $n; save $n "INSERT INTO notes VALUES ('$n')"; done
must on office sync; must on dev sync; cp -r host backup
triggered && must on office members revoke ben@example.org
save ana "INSERT INTO notes VALUES ('Tuesday')"
put_back backup
must on dev remote recover; must on dev members revoke cat@example.org
save dev "INSERT INTO notes VALUES ('secret')"
exits 1 on cat fetch
run on ana remote recover; run on ana sync
run on cat fetch
run on cat sql --at origin/main "SELECT x FROM notes"
grep -q secret <<<"$said" && wrong "the revoked laptop reads a row that was saved after its revocation"
right "she is still shut out"
