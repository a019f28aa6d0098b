#!/usr/bin/env bash
# The other side of B172. Ana's stick is filled anew with another survey. Right: `remote recover` refuses, and changes nothing there.
# CONTROL=1: it is filled anew with her own survey, and is recovered.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE t (v TEXT)" ana cy
must on ana remote add stick "$W/stick"; must on ana sync stick
save office "INSERT INTO t VALUES ('office')"; must on cy sync
if triggered; then rm -rf cy; mkdir cy; must on cy init; edit cy "CREATE TABLE other (v TEXT)"; must on cy remote add origin "$W/elsewhere"; must on cy sync; fi
rm -rf stick; mkdir stick
must on cy remote add stick "$W/stick"; must on cy sync stick
contents() { find stick -type f -not -path '*/.work/*' -exec sha256sum {} + | sort; }
before=$(contents)
run on ana remote recover stick
want "the exit code of the recovery" $code "$(pick 1 0)"
if triggered; then
	want "its lines that say why" "$(grep -c 'shares no commit' <<<"$said")" 1
	want "the stick's files" "$(contents)" "$before"
fi
