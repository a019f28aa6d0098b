#!/usr/bin/env bash
# O79, P59. Caz renumbers trap 1 to 2 in a locked table, and Ben gets that on their stick. The host is backed up. She renumbers the trap to 3, and that is held.
# The backup is restored. Ben takes the stick's work home, where the key 2 is held, and the office accepts it. Caz's laptop then puts the first hold back.
# Expected: the trap keeps the key 2, and the office is asked about it. CONTROL=1: her second commit renumbers another trap, so both holds give this one the same key.
. "$(dirname "$0")/../lib.sh"
own_settings
key() { rm -rf fresh; cloned fresh; ask fresh "SELECT id FROM traps WHERE place = 'weir'"; }
curated_survey "CREATE TABLE traps (id INTEGER PRIMARY KEY, place TEXT); INSERT INTO traps VALUES (1, 'weir'), (8, 'ford')"
must on office rule locked traps; must on office sync -m rules; cloned ben caz
for n in ben caz; do must on $n remote add stick "$W/stick"; done
must on caz sql "UPDATE traps SET id = 2 WHERE id = 1"; must on caz sync stick -m two; must on ben sync stick
cp -a host backup
if control; then place=ford; else place=weir; fi
must on caz sql "UPDATE traps SET id = 3 WHERE place = '$place'"
quiet caz sync -m three; [ $? = 3 ] || exit 2
rm -r host; cp -a backup host
quiet ben sync; [[ $? = [03] ]] || exit 2
quiet office sync; must on office review --accept $(waiting); must on office sync -m review
[ "$(key)" = 2 ] || exit 2
must on caz remote recover; on caz sync
want "the key" "$(key)" 2
control && exit 0
must on office sync; on office review --accept review/main.lost
want "the conflict rows" "$(ask office "SELECT count(*) FROM trail_conflicts")" 1
must on office resolve --ours; must on office sync -m fork
want "the key after the fork" "$(key)" 2
on office review --accept $(waiting); quiet office resolve --theirs; must on office sync -m review
want "the traps in the end" "$(key) $(ask fresh "SELECT count(*) FROM traps")" "3 2"
