# B54. One colleague on a quick link keeps syncing, and always lands alone. Each swap of Ana's is stale when it arrives, as on a slow link.
# Right: he finds her ticket, and saves her work. In the control he syncs only once.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start_bucket "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)" ana ben; apart ana; save ana "INSERT INTO t VALUES (1, 0)"; must on ben sync
edit ana "INSERT INTO t VALUES (2, 0)"
outrun ana sync -- save ben "INSERT INTO t (n) VALUES (1)"
must on ben sync; want "her rows" "$(ask ben 'SELECT count(*) FROM t WHERE n = 0')" 2
