#!/usr/bin/env bash
# Three laptops with 0.4.0 ($OLD4) sync without a pause, so one of them is the lander. Ana has upgraded. She syncs, and her laptop
# is lost the moment that it says "saved". Expected: her row lands, and so does all that the others committed, once they have upgraded.
# CONTROL=1: they have 0.3.0 ($UNFIXED).
# timed
. "$(dirname "$0")/../lib.sh"
aws_key survey a-long-enough-secret
new=$T; T=$(realpath "${OLD4:?give a build of 7b87ae2c}")
[ "${CONTROL:-}" != 1 ] || T=$(realpath "${UNFIXED:?give a build of 62ddca3f}")
serve_with --rtt 60ms
bucket_survey "CREATE TABLE visits (who TEXT, n INTEGER, PRIMARY KEY (who, n))" ana ben caz dev
quiet ana sql "INSERT INTO visits VALUES ('ana', 1)"; quiet ana commit -m visit
busy=
for name in ben caz dev; do
  (for ((n = 1; n <= 200; n++)); do
    [ -e stop ] && break
    quiet $name sql "INSERT INTO visits VALUES ('$name', $n)" && quiet $name commit -m visit && echo >>made
    on $name sync >>$name.said 2>&1
  done) &
  busy="$busy $!"
done
PIDS="$PIDS $busy"
for _ in $(seq 600); do grep -qs 'now landing' ./*.said && break; sleep 0.05; done
grep -qs 'now landing' ./*.said || { echo "set-up broke: nobody became the lander"; exit 2; }
T=$new
lid ana || { echo "Ana's sync never said saved"; exit 1; }
rm -rf ana
touch stop; wait $busy
for name in ben caz dev office; do on $name sync || exit 1; done
want "Ana's visits" "$(ask office "SELECT count(*) FROM visits WHERE who = 'ana'")" 1
want "the others' visits" "$(ask office "SELECT count(*) FROM visits WHERE who != 'ana'")" "$(wc -l <made)"
