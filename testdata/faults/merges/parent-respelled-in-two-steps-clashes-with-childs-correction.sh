#!/usr/bin/env bash
# M38. The office renames a NOCASE parent from weir to x, and then to Weir. Its child follows. Ben gives that child another parent.
# Expected: his correction lands, since the child only followed its parent. Control: the parent ends as Dam.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (code TEXT COLLATE NOCASE PRIMARY KEY); INSERT INTO sites VALUES ('weir'), ('ford');
  CREATE TABLE samples (label TEXT PRIMARY KEY, site TEXT REFERENCES sites ON UPDATE CASCADE); INSERT INTO samples VALUES ('S1', 'weir')" ben
edit ben "UPDATE samples SET site = 'ford'"
send office "UPDATE sites SET code = 'x' WHERE code = 'weir'; UPDATE sites SET code = '$(pick Weir Dam)' WHERE code = 'x'"
lands_with ben "SELECT site FROM samples" ford
