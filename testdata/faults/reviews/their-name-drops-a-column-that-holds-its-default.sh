#!/usr/bin/env bash
# The office adds `river`, with the default 'Wye', and types that in a new row too. Ana renames `stream` to `river`. The conflict row shows only
# her renaming. Right: taking it is refused, since ours has that name and holds values. Today our column goes, with no word.
# Control: the office types another river.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, stream TEXT); INSERT INTO sites VALUES (1, 'mill race')" ana
triggered && river=Wye || river=Usk
save office "ALTER TABLE sites ADD river TEXT DEFAULT 'Wye'; INSERT INTO sites VALUES (2, 'ditch', '$river')"
clash ana "ALTER TABLE sites RENAME stream TO river"
exits 3 on office review
conflicts office
cleanly_refused 'holds values' office resolve --theirs && right "the answer is refused"
rows=$(ask office "SELECT * FROM sites")
[[ $rows == *$river* ]] || wrong "the rivers are gone: $rows"
