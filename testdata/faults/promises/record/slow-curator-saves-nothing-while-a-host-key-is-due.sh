# B53. The office revokes a laptop on a link with a round trip of 3.1 s, while two colleagues keep syncing. The swap for the new host key
# is always lost, and each sync of the office tries that first. So the office's rows are not saved, for as long as they go on.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
serve bucket; [ -n "$url" ] || broke "no endpoint"; export AWS_ENDPOINT_URL=$url
must "$T" init office; must on office remote add origin $S3 --endpoint "$url" --encrypt
save office "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)"; rules; joins ben; joins cy; joins thief; unset AWS_ENDPOINT_URL; apart office; must on office sync
if triggered; then rule office-link deny 'PUT .*/keys/'; fi # spares the minute in which `members revoke` would lose its swaps
must on office members revoke thief@example.org; lift office-link
edit office "INSERT INTO t VALUES (0, 0)"; echo 3.1 >office-link.delay; : >office-link.log
busy() { until [ -e done ]; do quiet $1 sql "INSERT INTO t (n) VALUES (1)"; quiet $1 sync -m work; sleep 0.3; done; }
swaps() { grep -c '^PUT .*/manifest' office-link.log; }
over() { grep -qs '^saved' office.said || ended $pid || (($(swaps) >= 10)); }
busy ben & ben=$!; busy cy & cy=$!; begin office sync; within 170 over; grep -qs '^saved' office.said; saved=$?; touch done; wait $ben $cy
echo "the office tried $(swaps) swaps"; cat office.said
((saved == 0)) || wrong "the office's row is not saved"
