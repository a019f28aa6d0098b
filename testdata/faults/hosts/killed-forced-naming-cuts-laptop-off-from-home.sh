#!/usr/bin/env bash
# The crew's stick has got the home's drive letter. The office names it the home by force, and the program is killed once it has fetched from the stick.
# The real home is then put back. Right: the office syncs with the home as before. It needs strace, which slows the stick. Control: the program is not killed.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
strace -qq -o /dev/null true || broke "no strace"
start "CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE species (id INTEGER PRIMARY KEY)" ana
must on office rule locked species; rules; must on ana sync
must on ana remote add stick "$W/stick"; save ana "INSERT INTO species VALUES (1)" stick
edit office "INSERT INTO t VALUES (1)"
mv host unplugged; mv stick host
refuses "$ANOTHER" office sync || broke "the stick passed for the home"
XDG_CONFIG_HOME=$W/settings/office TABLETRAIL_AUTHOR="office <office@example.org>" strace -f -qq -o /dev/null -P "$(realpath host)/manifest" \
  -e inject=openat:delay_enter=1000000 "$T" -C office remote home origin --force >naming.said 2>&1 &
tracer=$!
has_stick() { [ "$(on office sql --at origin/main --format csv "SELECT count(*) FROM species" 2>&1 | tail -n 1 | tr -d '\r')" = 1 ] || ! kill -0 $tracer; }
if triggered; then within 60 has_stick; kill -9 $(cat /proc/$tracer/task/*/children); fi
wait $tracer
mv host stick; mv unplugged host
does office sync
look; want "the rows at home" "$(ask new "SELECT id FROM t")" 1
