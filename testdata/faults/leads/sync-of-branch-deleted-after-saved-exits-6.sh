# K12. Ana is on lab, and has no new commit. Her sync prints "saved already", and her laptop sleeps as it begins to land Tom's queued work. The office
# deletes lab. Her laptop wakes on a link that loses writes. Right: a sync that prints "saved" exits 0 or 3. CONTROL=1: lab is not deleted.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
on_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT)" ana tom
save office "INSERT INTO t VALUES (1, $BIG)"
must on office switch -c lab; save office "INSERT INTO t VALUES (0, 'lab')"; must on office switch main; must on ana fetch; must on ana switch lab
edit tom "INSERT INTO t VALUES (2, 'tom')"
rule tom hold "GET .*/(packs|joined)/"; begin tom sync
within 10 grep -qs '^saved' tom.said || broke "Tom never saved"; stop $pid
rule ana drop '^PUT '; begin ana sync --timeout 15s
caught ana; kill -STOP $pid; grep -q '^saved' ana.said || broke "Ana never saved"
must on office sync
if triggered; then must on office push --delete origin lab; fi
kill -CONT $pid; wait $pid; ended=$?; cat ana.said
((ended == 0 || ended == 3)) || wrong "her sync printed saved, and exits $ended"
