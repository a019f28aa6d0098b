#!/usr/bin/env bash
# The office makes tag the key, and that lands. Bob, a member, does the same, and a rule holds it. Cy, a curator, had dropped the key, and takes
# main's table whole. She then reviews Bob's work, turns the rule's conflict row down, and takes theirs for what is left.
# Expected: the key is tag, which is what both sides have. CONTROL=1: Cy had not dropped the key.
. "$(dirname "$0")/../lib.sh"
own_settings
start "CREATE TABLE samples (id INTEGER PRIMARY KEY, tag TEXT, v TEXT); INSERT INTO samples VALUES (1, 'C05', 'a')"
must on office rule curators office@example.org,cy@example.org; must on office sync -m rules
for n in bob cy; do must "$T" clone "$W/host" $n; done
REKEY="ALTER TABLE samples DROP PRIMARY KEY; ALTER TABLE samples ADD PRIMARY KEY (tag)"
save office "$REKEY"; clash bob "$REKEY"
if triggered; then
  edit cy "ALTER TABLE samples DROP PRIMARY KEY"; does cy pull; must on cy resolve --theirs; must on cy commit -m key
else must on cy sync; fi
does cy review "$(on cy review --list | grep -o '^review/[^ ]*')"; on cy conflicts
does cy resolve --ours --where "kind = 'rule'"; does cy resolve --theirs; does cy sync -m review
look; want "the key" "$(on new schema | grep -o 'PRIMARY KEY.*')" "PRIMARY KEY (tag)"
