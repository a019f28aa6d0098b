#!/usr/bin/env bash
# Ben's work goes by stick to Ana, and to the home. The home is emptied, and Ana finds that before she syncs with the stick again.
# Expected: Ben is not told that his work is saved, until the stick has heard from the recovered home.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY)" ana
must on ana remote add stick "$W/stick"; must on ana sync stick; must "$T" clone "$W/stick" ben
safety() { on ben status --json | grep -q '"doubted": *true' && on ben status | grep -q "may not be saved" && echo unknown || echo saved; }
n=0
for loss in "find host -mindepth 1 -delete" "rm host/manifest"; do
  for told_before in false true; do
    save ben "INSERT INTO t VALUES ($((++n)))"; must on ana sync stick; must on ana sync
    if $told_before; then must on ana sync stick; must on ben sync; fi
    if triggered; then
      must $loss; ! quiet ana sync || broke "the loss was not noticed"
      must on ana sync stick; does ben sync; want "after '$loss'" "$(safety)" unknown
      must on ana remote recover; must on ana sync stick; does ben sync; want "before it is put back" "$(safety)" unknown
      must on ana sync
    fi
    must on ana sync stick; does ben sync; want "once the home has it" "$(safety)" saved
  done
done
look; want "the rows" "$(ask new "SELECT id FROM t ORDER BY id")" "1 2 3 4"
