#!/usr/bin/env bash
# B172. The crew's stick is lost. Cy, who has been to town, fills a new one. Ana has stayed in camp, and her sync with it tells her to run `remote recover`.
# Right: she can then save her work on it, since it holds her survey. CONTROL=1: the office had saved nothing since Ana last synced.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE t (v TEXT)" ana cy
for name in ana cy; do must on $name remote add stick "$W/stick"; done
must on ana sync stick
triggered && save office "INSERT INTO t VALUES ('office')"
rm -rf stick; mkdir stick
must on cy sync; must on cy sync stick
edit ana "INSERT INTO t VALUES ('ana')"
run on ana sync stick
if refused "remote recover"; then run on ana remote recover stick; run on ana sync stick; fi
want "the exit code of Ana's sync" $code 0
must on cy sync stick
want "Ana's rows on Cy's laptop" "$(ask cy "SELECT count(*) FROM t WHERE v = 'ana'")" 1
