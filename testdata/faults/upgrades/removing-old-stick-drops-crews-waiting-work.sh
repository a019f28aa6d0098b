#!/usr/bin/env bash
# H26, P68, P99. Ben's sync with 0.2.0 ($OLD2) waits on the crew's stick, and his laptop is lost. Ana upgrades, syncs with the stick, and removes its remote before she
# syncs in town. Right: the removal is refused, or Ben's work goes home all the same. Control: the crew had the new release all along.
# CASE=photo: all have the new release. Ana pulls Ben's row from the stick and takes it home, and the removal must not leave his photo behind unsaid. Control: she syncs.
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T; [ "${CASE:-}" != photo ] && triggered && T=${OLD2:?give a build of 0.2.0}
[ "${CASE:-}" = photo ] && type=FILE || type=TEXT
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v $type); INSERT INTO t VALUES (1, NULL)" ana ben
for n in ana ben; do must on $n remote add stick "$W/stick"; must on $n sync stick; done
if [ "${CASE:-}" = photo ]; then
  echo weir >weir.jpg; save ben "UPDATE t SET v = attach('weir.jpg')" stick; rm -rf ben
  triggered && take=pull || take=sync
  must on ana $take stick; must on ana sync
  refuses 'home|force' ana remote remove stick && exit 0
  look; runs new sql "SELECT writefile('got.jpg', v) FROM t"; want "opening Ben's photo exits" $code 0; exit
fi
save ana "UPDATE t SET v = 'ana'" stick; clash ben "UPDATE t SET v = 'ben'" stick; rm -rf ben
T=$new; must on ana remote home origin; does ana sync stick
refuses 'home|force' ana remote remove stick
does ana sync
look; want "the values on main or waiting" "$(anywhere "SELECT v FROM t")" "ana ben"
