#!/usr/bin/env bash
# K12. Ana's sync prints "saved", and her laptop sleeps. The host answers 404 for her pack while Tom syncs, so he sets her work aside. Her laptop wakes on
# a link that loses writes. Right: a sync that prints "saved" exits 0 or 3, and after exit 5 the work never lands. CONTROL=1: the host gives Tom the pack.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
on_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana tom
packs() { http "$url/surveys?list-type=2&prefix=rivers/packs/" | grep -o '<Key>[^<]*' | cut -c6- | sort; }
save office "INSERT INTO t VALUES (1, $BIG)"; must on tom sync; packs >before
edit ana "INSERT INTO t VALUES (2, $BIG)"
rule ana hold "GET .*/($(paste -sd'|' before)|joined/)"; begin ana sync --timeout 15s
within 10 grep -q '^saved' ana.said || broke "Ana never saved"; kill -STOP $pid
hers=$(packs | comm -13 before -); must http -f -o kept "$url/surveys/$hers"
if triggered; then must http -f -X DELETE "$url/surveys/$hers"; fi
must on tom sync; must http -f -X PUT --data-binary @kept "$url/surveys/$hers"
rule ana drop '^PUT '; kill -CONT $pid; wait $pid; hers=$?; cat ana.said; rm -rf ana
does office sync; echo "Ana's rows on main: $(ask office "SELECT count(*) FROM t WHERE id = 2")"
((hers == 0 || hers == 3)) || wrong "her sync printed saved, and exits $hers"
