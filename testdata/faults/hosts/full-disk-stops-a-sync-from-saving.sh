#!/usr/bin/env bash
# Another program has taken the last byte of Ana's disk. Expected: her sync saves a small commit, a large one, uncommitted work,
# and a small commit after the encrypted host has got a new key for 1,200 members. A push does too.
# no control
. "$(dirname "$0")/../lib.sh"
own_settings
own_disk 48m
many() { echo "INSERT INTO t WITH RECURSIVE s(i) AS (SELECT $1 UNION ALL SELECT i + 1 FROM s WHERE i < $1 + $2) SELECT i, hex(randomblob(30)) FROM s"; }
must "$T" init office; must on office remote add origin "$W/host" --encrypt
must on office rule curators office@example.org; save office "$NOISE"
{ echo name,email; for n in $(seq 1200); do echo "p$n,p$n@example.org"; done; } >staff.csv
must on office invite --list "$W/staff.csv" "$W/invitations" --no-key
mkdir disk/ana; ln -s disk/ana ana; joins ana
# leaving KB ARGS...: Ana's command has that much room. The office must then have all of her rows.
leaving() {
  cat /dev/zero >disk/filler 2>/dev/null; truncate -s "-$1K" disk/filler
  does ana "${@:2}"; rm disk/filler
  must on office sync; want "the office's rows" "$(ask office "SELECT count(*) FROM t")" "$(ask ana "SELECT count(*) FROM t")"
  must on ana sync
}
edit ana "$(many 1 0)"; leaving 0 sync
edit ana "$(many 100000 40000)"; leaving 0 sync
edit ana "$(many 200000 40000)"; leaving 64 sync
must on ana sql "$(many 1000 600)"; leaving 0 sync -m work
edit ana "$(many 2 0)"; leaving 0 push
edit ana "$(many 3 0)"; must on office members revoke p1@example.org; leaving 64 sync
