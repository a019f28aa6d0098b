#!/usr/bin/env bash
# I15. With 0.5.0, Ann deletes a false sample and then its site, which has 5,000. Nothing records which of them she deleted by hand.
# Bob's edit of the site is taken. Right: no sample comes back unasked, and the office can leave out the false one. Control: she has this release.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
NEW=$T
! triggered || T=$OLD5
start "$SURVEY" ann bob
save office "INSERT INTO samples SELECT 'S' || value, 'A', 30 FROM generate_series(2, 5000)"
hears ann bob
save ann "DELETE FROM samples WHERE label = 'S2'; DELETE FROM sites WHERE code = 'A'"
clash bob "UPDATE sites SET name = 'old weir' WHERE code = 'A'"
T=$NEW
hears office; exits 3 on office review; does office resolve --theirs; does office resolve --theirs
want "the samples, and the questions" "$(ask office "SELECT count(*), (SELECT count(*) FROM trail_conflicts) FROM samples")" "$(pick 0,5000 4999,0)"
enter office "UPDATE trail_conflicts_samples SET take = iif(label = 'S2', 'ours', 'theirs')"
must on office sync -m review
want "the samples, and the false one" "$(ask office "SELECT count(*), sum(label = 'S2') FROM samples")" 4999,0
