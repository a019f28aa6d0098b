#!/usr/bin/env bash
# A logger's file has the same name each day, and no row of another day. Expected: importing it costs about as much as under
# a new name, as in 0.3.0. The measure is the count of reads from files. CONTROL=1 has new names on both sides.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE t (at INTEGER, day DATE, temp REAL)"
day() { echo at,day,temp; seq -f "$1%05g,2026-05-$1,$1.5" 10000; }
for d in $(seq 10 30); do
  day "$d" >logger.csv
  must on office import t "$W/logger.csv" --same-as none
  must on office commit -m "day $d"
done
cost() { day 31 >"$1"; strace -f -e trace=pread64 -o reads "$T" -C office import t "$W/$1" --dry-run >/dev/null 2>&1 && grep -c 'pread64(' reads; }
same=$(cost "$(pick logger another).csv") other=$(cost other.csv)
[ -n "$same" ] && [ -n "$other" ] || broke "an import failed"
echo "$same reads under the same name, $other under another"
((same < 2 * other + 50)) || wrong "it reads over twice as much"
