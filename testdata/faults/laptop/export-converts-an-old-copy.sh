#!/usr/bin/env bash
# Ben's copy is of 0.2.0 ($OLD2). He exports a table with the new program, and changes nothing.
# A copy is converted only "by the first change that the new program makes" (docs/guides/upgrading.md).
# Right: 0.2.0 can still sync it. The control runs log.
. "$(dirname "$0")/../lib.sh"
[ -x "${OLD2:-}" ] || broke "OLD2 must name a build of e862b83"
old() { T=$OLD2 on "$@"; }
mkdir host; must "$OLD2" init ben; must old ben remote add origin "$W/host"
must old ben sql "CREATE TABLE sites (id INTEGER PRIMARY KEY); INSERT INTO sites VALUES (1)"; must old ben sync -m start
if control; then works on ben log; else works on ben export sites "$W/sites.csv"; fi
works old ben sync
