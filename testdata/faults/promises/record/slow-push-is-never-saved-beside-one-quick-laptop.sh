# B54, where Ana pushes a side branch, and so must be named the guest. In the control the quick colleague syncs only once.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" ana ben; apart ana; save ana "INSERT INTO t VALUES (1, 0)"; must on ben sync
must on ana branch north; must on ana switch north; edit ana "INSERT INTO t VALUES (2, 0)"; echo 2 >ana-link.delay; : >ana-link.log
busy() { until [ -e done ]; do quiet ben sql "INSERT INTO t (n) VALUES (1)"; quiet ben sync -m work; triggered || break; sleep 0.3; done; }
over() { ended $pid || (($(grep -c '^PUT .*/manifest' ana-link.log) >= 12)); }
busy & ben=$!; begin ana push; within 170 over; ended $pid || { touch done; wait $ben; wrong "Ana's push is not saved"; }
touch done; wait $ben; wait $pid; want "her exit code" $? 0
