# Ana's laptop sleeps in the middle of an upload, and the host is restored from last night's backup. She wakes it, and the same command goes on.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
# restart COMMAND...: runs it while the server is down.
restart() { stop $server; "$@"; "$T" bucket serve --dir bucket --listen ${url#http://} >again.url 2>/dev/null & server=$!; within 10 grep -qs http again.url || broke server; rm again.url; }
put_back() { rm -rf bucket; cp -a backup bucket; }
start_bucket "$NOISE" ana; restart cp -a bucket backup
edit ana "$(noise 4000)"
echo 0.25 >link.delay; echo 2 >link.spare; rule link hold 'PUT .*/packs/'; begin ana sync; caught link; sleep 1
kill -STOP $pid
if triggered; then restart put_back; else restart true; fi
lift link; kill -CONT $pid; wait $pid; echo "exit $?"; cat ana.said; echo 0 >link.delay
grep -q '^saved' ana.said || mend ana
look $S3 --endpoint "$via"; want rows "$(ask new 'SELECT count(*) FROM t')" 4000
