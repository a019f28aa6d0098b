#!/usr/bin/env bash
# P68, P99. With 0.2.0 ($OLD2), Ben's value lands on the stick's branch north, and Ana's clashes with it there. She upgrades, and takes it all home.
# Right: north has Ben's value at home too, and hers is rescued. Control: the crew had 0.4.0 ($OLD4).
. "$(dirname "$0")/../lib.sh"
own_settings
new=$T T=${OLD4:?give a build of 7b87ae2c}; triggered && T=${OLD2:?give a build of 0.2.0}
start "CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); INSERT INTO t VALUES (1, 'first')" ana ben
for n in ana ben; do must on $n remote add stick "$W/stick"; must on $n sync stick; must on $n switch -c north; done
save ben "UPDATE t SET v = 'ben'" stick
clash ana "UPDATE t SET v = 'ana'; INSERT INTO t VALUES (2, 'ana')" stick; must on ana switch main
T=$new; must on ana remote home origin; does ana sync stick; does ana sync
at() { on ana sql --at "$1" --format csv "SELECT v FROM t WHERE id = 1" | tail -n 1 | tr -d '\r'; }
want "the value on north" "$(at origin/north)" ben
want "the value that is rescued" "$(at "origin/$(rescued ana)")" ana
