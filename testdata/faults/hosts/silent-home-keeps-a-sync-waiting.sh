# The home takes connections and answers nothing. Expected: Ana's work is on the standby within 15 s, and Ben takes it home
# though she never syncs again. Control: the home answers.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
serve bucket; loopback "$url"; proxy link; loopback "$via"
must as office init office; must on office remote add origin $S3 --endpoint "$via"; save office "$COUNTS"
must on office remote standby "$W/spare"
for n in ana ben; do must as $n clone $S3 $n --endpoint "$via"; syncs $n; done
edit ana "INSERT INTO counts VALUES (1, 12)"
control || rule link drop .
began=$SECONDS
run on ana sync; want "the exit code" $code "$(pick 9 0)"
((SECONDS - began <= 15)) || wrong "it took $((SECONDS - began)) s"
lift link; rm -rf ana
does ben sync
rm -rf spare; does office sync
gives office "SELECT n FROM counts" 12
