# B54, where the quick colleague only pushes a side branch, and Ana is 80 records behind. In the control he pushes only once more.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" ana ben; apart ana; save ana "INSERT INTO t VALUES (1, 0)"; must on ben sync
must on ben branch logger; must on ben switch logger
pushes() { edit ben "INSERT INTO t (n) VALUES (1)"; must on ben push; }
for _ in $(seq 80); do pushes; done
edit ana "INSERT INTO t VALUES (2, 0)"
outrun ana sync -- pushes
must on office sync; want "her rows" "$(ask office 'SELECT count(*) FROM t WHERE n = 0')" 2
