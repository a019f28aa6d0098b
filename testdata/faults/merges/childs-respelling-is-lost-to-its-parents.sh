#!/usr/bin/env bash
# M49. The office respells a NOCASE site as Weir, and its sample too. Ben respells that sample's site as WEIR.
# Expected: his spelling lands or waits. Control: the office leaves the site's own spelling.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id TEXT COLLATE NOCASE PRIMARY KEY); INSERT INTO sites VALUES ('weir');
  CREATE TABLE samples (id INTEGER PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE); INSERT INTO samples VALUES (1, 'weir')" ben
edit ben "UPDATE samples SET site = 'WEIR'"
send office "$(pick "UPDATE sites SET id = 'Weir'; " "")UPDATE samples SET site = 'Weir'"
lands_or_waits ben "SELECT site FROM samples" WEIR
