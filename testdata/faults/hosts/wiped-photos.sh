# Ana's photos are saved, and her laptop drops most from its cache. The home is then emptied, and the office recovers it.
# Expected: all five open, since the survey has a standby. Control: the home is not emptied.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)"; joined ana ben
must on office remote standby "$W/spare"
must on ana config files.cache 2
for n in 1 2 3 4 5; do head -c 900000 /dev/urandom >$n.jpg; save ana "INSERT INTO visits VALUES ($n, attach('$W/$n.jpg'))"; done
syncs ana ben office
(($(du -sk ana | cut -f1) < 4000)) || broke "Ana's laptop has kept all the photos"
rm -rf ana
if triggered; then
  rm -rf host/*
  exits 9 on office sync
  does office remote recover; does office sync; does office gc --remote
fi
rm -rf spare
does ben sync
for n in 1 2 3 4 5; do opens ben $n $n.jpg || wrong "photo $n can't be opened"; done
right "all photos open"
