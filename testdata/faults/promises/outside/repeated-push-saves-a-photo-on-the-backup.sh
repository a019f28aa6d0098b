#!/usr/bin/env bash
# T44. Ana's push exits 7 with a photo unsent. That night's backup then gets the home's letter, and she pushes again and empties her cache.
# Right: once the home is back, it gets the photo. CONTROL=1: she repeats with sync, which is refused.
# timed
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ana
head -c 30000 /dev/urandom >weir.jpg; edit ana "INSERT INTO visits VALUES (1, attach('weir.jpg'))"
touch host/files; exits 7 on ana push; rm host/files
sleep 2.1 # a drive may round a time by 2 s
cp -r host backup; mv host drawer; mv backup host
run on ana "$(pick push sync)"; run on ana files drop
mv host backup; mv drawer host
quiet ana sync || { must on ana remote recover; must on ana sync; }
must on office sync
quiet office sql "SELECT writefile('got', photo) FROM visits" && cmp -s got weir.jpg || wrong "the photo is only on the backup"
