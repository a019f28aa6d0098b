#!/usr/bin/env bash
# A curator pastes a DELETE into the SQL shell while a slow query runs. Its second line lists the 3,000 rows to keep.
# Expected: those rows stay, and the others go. In the control she waits for the prompt.
# timed
. "$(dirname "$0")/../lib.sh"
own_settings
made_up_keys
start "CREATE TABLE samples (id INTEGER PRIMARY KEY); WITH RECURSIVE s(i) AS (SELECT 10001 UNION ALL SELECT i + 1 FROM s WHERE i < 13005) INSERT INTO samples SELECT i FROM s"
if triggered; then pause=wait:0.2; else pause=prompt; fi
typed office $'keys:WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < 3000000) SELECT count(*) FROM s;\n' $pause \
  "keys:DELETE FROM samples WHERE id NOT IN (
$(seq -s, 10001 13000)
);
" prompt prompt prompt $'keys:.quit\n'
want "the rows that are left" "$(ask office "SELECT count(*), max(id) FROM samples")" 3000,13000
