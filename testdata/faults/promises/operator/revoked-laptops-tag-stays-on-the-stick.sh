#!/usr/bin/env bash
# Q16. Ben is revoked, and pushes a tag to the crew's stick. Right: Ana's sync names the tag and doesn't share it, and she can't
# remove the stick's remote by mistake. CONTROL=1: she shares the tag by name.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, n INTEGER)"; rules; mkdir usb
for n in ana ben; do joins $n; save $n "INSERT INTO visits (n) VALUES (1)"; must on $n remote add stick "$W/usb"; must on $n sync stick; done
must on office members revoke ben@example.org; must on office sync
must on ben tag final; must on ben push stick final
must on ana sync stick; must on ana sync
grep -q "tag final is not shared" <<<"$said" || wrong "Ana is not told of the tag"
triggered || must on ana push origin final
run on ana remote remove stick; want "the removal's exit code" $code "$(pick 1 0)"
must on office sync; want "the office's tags" "$(on office tag | grep -cx final)" "$(pick 0 1)"
