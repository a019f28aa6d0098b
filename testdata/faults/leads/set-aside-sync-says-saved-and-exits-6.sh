# K12. Ana's sync prints "saved", and her laptop sleeps. The host answers 404 for her pack, so Tom sets her work aside. Her laptop wakes on a link that
# loses writes, and the pack comes back only after that. Right: she may have the only copy, so the sync takes "saved" back in words, and exits 8.
# CONTROL=1: the pack is back before she wakes, and the sync exits 0.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
on_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana tom
packs() { http "$url/surveys?list-type=2&prefix=rivers/packs/" | grep -o '<Key>[^<]*' | cut -c6- | sort; }
put_back() { must http -f -X PUT --data-binary @kept "$url/surveys/$hers"; }
save office "INSERT INTO t VALUES (1, $BIG)"; must on tom sync; packs >before
edit ana "INSERT INTO t VALUES (2, $BIG)"
rule ana hold "GET .*/($(paste -sd'|' before)|joined/)"; begin ana sync --timeout 15s
within 10 grep -qs '^saved' ana.said || broke "Ana never saved"; kill -STOP $pid
hers=$(packs | comm -13 before -); must http -f -o kept "$url/surveys/$hers"; must http -f -X DELETE "$url/surveys/$hers"
must on tom sync
triggered || put_back
rule ana drop '^PUT '; kill -CONT $pid; wait $pid; ended=$?; cat ana.said; rm -rf ana
triggered && put_back
does office sync; want "Ana's rows on main" "$(ask office "SELECT count(*) FROM t WHERE id = 2")" 1
if triggered; then right="8 1"; else right="0 0"; fi
want "her exit code, and the lines that take saved back" "$ended $(grep -c 'was saved, but the host has since failed.*Keep this laptop' ana.said)" "$right"
