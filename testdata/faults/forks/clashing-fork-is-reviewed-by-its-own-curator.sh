#!/usr/bin/env bash
# After the backup, the office hands the survey over to Dev, or moves to a new laptop, and its old one is revoked. The host is restored, and Bo syncs first,
# with an edit that clashes with the fork. Every sync then waits for that fork. Expected: its curator can review it, and Bo can't. In the control she syncs first.
. "$(dirname "$0")/../lib.sh"
own_settings
hand_over() {
  must on office rule curators dev@example.org; must on office sync -m handover; must on dev sync
  must on dev members revoke office@example.org; rm -rf office settings/office
  curator=dev
}
new_laptop() {
  must on office invite "$W/spare.invitation" --name "office <office@example.org>" --no-key
  local old=$(on office members key | grep -oE '[0-9a-f]{16}' | head -n 1)
  rm -rf office settings/office; XDG_CONFIG_HOME=$W/settings/office must "$T" join spare.invitation office
  must on office members revoke office@example.org --key "$old"
  curator=office
}
for change in hand_over new_laptop; do
  rm -rf "${W:?}"/*; start "CREATE TABLE t (id TEXT PRIMARY KEY, v TEXT)"; rules
  for name in ana bo dev; do joins $name; save $name "INSERT INTO t VALUES ('$name', NULL)"; done
  for name in office ana bo dev; do must on $name sync; done
  backup; $change; save $curator "UPDATE t SET v = 'lost' WHERE id = 'bo'"; put_back backup
  triggered || mend $curator
  edit bo "UPDATE t SET v = 'new' WHERE id = 'bo'"; mend bo; mend $curator
  edit ana "INSERT INTO t VALUES ('a', NULL)"; mend ana
  if triggered; then branch="--accept review/main.lost"; else branch=; fi
  refuses "only a curator" bo review $branch || wrong "a member may review"
  does $curator review $branch; does $curator resolve --theirs; does $curator sync -m settled
  does $curator review; does $curator sync
  look; want "branches that wait" "$(on new review --list | grep -c '^review/')" 0
  want "Ana's row on main" "$(ask new "SELECT count(*) FROM t WHERE id = 'a'")" 1
  want "the cell that clashed" "$(ask new "SELECT v FROM t WHERE id = 'bo'")" "$(triggered && echo lost || echo new)"
  must on ana sync; { on new verify --merges; on ana status; } 2>&1 | grep -i warning && wrong "honest work gives a warning"
done
exit 0
