# B50. A revocation has landed, and the office's link failed before it had made the new host key. Next morning its sync uploads the key's file,
# the host goes down before the swap, and the lid is closed. The host is restored from last night's backup, and Ben recovers it.
# The same sync then says "saved", under a key whose file is gone. No other laptop can read the host, or recover it.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
serve bucket; proxy link; [ -n "$via" ] || broke "no endpoint"; export AWS_ENDPOINT_URL=$via
must "$T" init office; must on office remote add origin $S3 --endpoint "$via" --encrypt
save office "CREATE TABLE t (id INTEGER PRIMARY KEY)"; rules; joins ben; joins thief; must on office sync
rule link deny 'PUT .*/keys/'; run on office members revoke thief@example.org; caught link; lift link
must on ben sync; restart cp -a bucket backup
edit office "INSERT INTO t VALUES (1)"; : >link.log
rule link drop 'PUT .*/manifest'; begin office sync; caught link; kill -STOP $pid; lift link
grep -q 'PUT .*/keys/' link.log || broke "no new key"
if triggered; then restart put_back_bucket; else restart true; fi
must on ben remote recover; must on ben sync
kill -CONT $pid; wait $pid; echo "the office's sync exits $?"; cat office.said
grep -q '^saved' office.said || must on office sync
run on ben sync; ((code == 0)) || { run on ben remote recover; wrong "Ben can't read the office's saved work"; }
want rows "$(ask ben 'SELECT count(*) FROM t')" 1
