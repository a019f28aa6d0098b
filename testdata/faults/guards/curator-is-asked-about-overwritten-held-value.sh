#!/usr/bin/env bash
# G2, P64. Ben's 14 clashes with Ana's 13, and waits. Mal has it from the crew's stick, and types 15 before she hears of that.
# Right: Carla's review asks about Ben's 14, and once she has taken every incoming value the count is 15 and nothing waits.
# Control: Mal adds a visit instead, and the count ends as 14.
. "$(dirname "$0")/../lib.sh"
own_logins
guarded_survey ana ben mal; stick ben mal
save ana "UPDATE counts SET n = 13 WHERE id = 1"
edit ben "UPDATE counts SET n = 14 WHERE id = 1"; must on ben sync stick; must on mal sync stick; exits 3 on ben sync
if triggered; then last=15; edit mal "UPDATE counts SET n = 15 WHERE id = 1"; else last=14; edit mal "INSERT INTO visits VALUES ('unrelated')"; fi
may mal sync; must on carla sync; may carla review
want "the conflict rows about 14" "$(ask carla "SELECT count(*) FROM trail_conflicts WHERE theirs = 14")" 1
for _ in 1 2 3; do [ "$(ask carla "SELECT count(*) FROM trail_conflicts")" = 0 ] || may carla resolve --theirs; done
does carla sync -m Reviewed; does mal sync
look_fresh; want "the count, and held rows" "$(ask fresh "SELECT n, (SELECT count(*) FROM trail_held) FROM counts WHERE id = 1")" $last,0
