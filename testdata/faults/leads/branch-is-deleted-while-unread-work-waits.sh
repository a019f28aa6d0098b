# K11. Ana's sync of lab with 0.4.0 ($OLD4) is saved, and her laptop is closed. For a while the host answers 404 for her pack. Tom syncs, and sets her work aside, and the
# office deletes lab. The pack then comes back. Right: the deletion is refused. CONTROL=1: the pack is back before the deletion.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
new=$T T=${OLD4:?give a build of 7b87ae2c}
on_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana tom
packs() { http "$url/surveys?list-type=2&prefix=rivers/packs/" | grep -o '<Key>[^<]*' | cut -c6- | sort; }
put_back() { must http -f -X PUT --data-binary @kept "$url/surveys/$hers"; }
must on office switch -c lab; save office "INSERT INTO t VALUES (0, 'lab')"; must on ana fetch; must on ana switch lab
save office "INSERT INTO t VALUES (1, $BIG)"; must on office switch main; must on tom sync; packs >before
edit ana "INSERT INTO t VALUES (2, $BIG)"
rule ana hold "GET .*/($(paste -sd'|' before)|joined/)"; begin ana sync
within 15 grep -qs '^saved' ana.said || broke "Ana never saved"; stop $pid
hers=$(packs | comm -13 before -); must http -f -o kept "$url/surveys/$hers"; must http -f -X DELETE "$url/surveys/$hers"
must on tom sync
triggered || put_back
T=$new; must on office fetch
refuses 'saved|waits|read|set aside' office push --delete origin lab && exit 0
put_back; does office sync; echo "rows on origin/lab afterwards: $(on office sql --at origin/lab --format csv "SELECT group_concat(id) FROM t" | tail -n 1)"
wrong "lab was deleted while saved work waited for it"
