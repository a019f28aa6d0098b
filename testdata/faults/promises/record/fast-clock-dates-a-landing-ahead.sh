# B14. The laptops' clocks are a minute ahead of the host's, and Ana's read of the manifest is slow. Her row lands, and Ben fetches it.
# A time after that, by the host's clock, is called settled and lacks her row. The control has the slow read with right clocks.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
skew=$(pick 60 0)
serve bucket; [ -n "$url" ] || broke "no server"
python3 "$FAULTS/lib/behind.py" "$url" "$(free_port)" $skew >behind.url 2>behind.errors &
within 10 grep -qs http behind.url || broke "no proxy"; via=$(cat behind.url)
must "$T" init office; must on office remote add origin $S3 --endpoint "$via"; save office "CREATE TABLE t (id INTEGER PRIMARY KEY)"
for n in ana ben; do must "$T" clone $S3 $n --endpoint "$via"; done
save ana "INSERT INTO t VALUES (1)"; edit ana "INSERT INTO t VALUES (2)"
touch slow-read; must on ana sync; rm slow-read
must on ben sync; given "Ben's rows" "$(ask ben 'SELECT id FROM t')" "1 2"
sleep 2; at=$(date -u -d "-$skew seconds" +%FT%TZ)
sleep 10; save office "INSERT INTO t VALUES (4)"
run on office sql --format csv --at "$at" "SELECT group_concat(id, ' ') AS ids FROM t"
((code == 0)) && ! grep -q settled <<<"$said" || right "the time is refused, or not settled"
want "rows at $at" "$(tail -n 1 <<<"$said" | tr -d '\r')" "1 2"
