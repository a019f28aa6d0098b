#!/usr/bin/env bash
# A103. Ann adds rows or corrects keys, and then deletes by a slip what a rule holds. The curator answers ours to the rule, and
# theirs to what follows. Right: the tables are as Ann had them before the slip.
. "$(dirname "$0")/../../lib.sh"
own_settings
tables() { ask "$1" "SELECT (SELECT group_concat(code) FROM sites) || ' ' || (SELECT group_concat(label || site || mayflies) FROM samples)
  || ' ' || (SELECT group_concat(sample || taxon || n) FROM counts)"; }
# story RULE SLIP EDIT...
story() {
  local work wanted
  cd "$(mktemp -dp "$W")"
  start "$SURVEY; INSERT INTO samples VALUES ('S2', 'B', 30), ('S3', 'B', 40), ('S4', 'B', 50);
    CREATE TABLE counts (sample TEXT REFERENCES samples ON UPDATE CASCADE ON DELETE CASCADE, taxon TEXT, n COUNTER, PRIMARY KEY (sample, taxon));
    INSERT INTO counts VALUES ('S1', 'x', 1)" ann
  rules $1; hears ann
  for work in "${@:3}"; do edit ann "$work"; done
  wanted=$(tables ann)
  clash ann "$2"
  hears office; exits 3 on office review "$(ask office "SELECT DISTINCT branch FROM trail_held")"
  must on office resolve --ours --where "kind = 'rule'"
  for _ in 1 2 3; do run on office conflicts; must on office resolve --theirs; done
  must on office sync -m "It was a slip"
  [ "$(tables office)" = "$wanted" ] || ${WRONG:-wrong} "$*: got $(tables office), want $wanted"
}
SAMPLE="INSERT INTO samples VALUES ('S5', 'A', 7); INSERT INTO counts VALUES ('S5', 'y', 2)"
SITE="INSERT INTO sites (code) VALUES ('C'); INSERT INTO samples VALUES ('S6', 'C', 8)"
LABEL="UPDATE counts SET n = n + 5; UPDATE samples SET label = 'S9', mayflies = 14 WHERE label = 'S1'"
story "most-rows 3" "DELETE FROM samples" "$SAMPLE"
story "most-rows 3" "DELETE FROM samples" "$SAMPLE" "DELETE FROM samples WHERE label = 'S5'"
story "most-rows 3" "DELETE FROM sites" "$SITE" "$SAMPLE"
story "most-rows 3" "DELETE FROM samples" "$LABEL"
story "locked sites" "DELETE FROM sites" "$SITE" "$SAMPLE"
story "locked sites" "DELETE FROM sites WHERE code = 'A'" "$LABEL"
story "locked samples" "DELETE FROM sites WHERE code = 'A'" "$LABEL"
story "locked samples" "DELETE FROM sites WHERE code = 'A'" "$SAMPLE"
story "locked sites" "DELETE FROM sites WHERE code = 'A2'" "UPDATE sites SET code = 'A2' WHERE code = 'A'" "$LABEL"
story "locked sites" "DELETE FROM sites WHERE code = 'B'" "UPDATE samples SET label = 'S7' WHERE label = 'S3'" "UPDATE samples SET label = 'S3' WHERE label = 'S2'"
right "her work is there"
