#!/usr/bin/env bash
# P68, P70, P89. Ben saves a photo at home after Monday's backup, and his laptop is then lost. The home goes down, and the office restores the backup at a new
# address, by the guide. The old home comes back, and the office syncs with it and then with the new one, which brings Ben's row.
# Right: his photo comes along. Control: the office names an empty folder the home, in place of the backup.
# CASE=copy: the backup is restored at the same address, and a stick has a later copy of the home's files.
# CASE=receipt: the same with a plain stick, which Ben synced his photo to. It has a receipt from before the restore.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE visits (id INTEGER PRIMARY KEY, photo FILE)" ben; rules
backup; head -c 50000 /dev/urandom >weir.jpg
edit ben "INSERT INTO visits VALUES (1, attach('weir.jpg'))"
if [ "${CASE:-}" = receipt ]; then must on ben remote add stick "$W/stick"; must on ben sync stick; must on ben sync; must on ben sync stick; fi
must on ben sync; rm -rf ben
if [ -n "${CASE:-}" ]; then
  [ "$CASE" = receipt ] || must cp -r host stick
  triggered && put_back backup; mend office; home=$W/host old=$W/stick
else
  mv host down; home=$W/backup old=$W/host
  if triggered; then must on office remote set origin "$home"; must on office remote recover
  else home=$W/empty; must on office remote remove origin; must on office remote add origin "$home"; fi
  must on office remote home origin --force; must on office sync
  mv down host
fi
must on office remote add old "$old"
for _ in 1 2; do does office sync old; does office sync origin; done

look "$home"; [ "$(ask new "SELECT id FROM visits")" = 1 ] || broke "Ben's row was not carried"
runs new verify --remote; runs new sql "SELECT writefile('got.jpg', photo) FROM visits"
cmp -s weir.jpg got.jpg; want "the photo opens" $? 0
