# J66. Somebody corrects a time's last digits to zeros, and another cell of that row, in a program that spells times with a T.
# Right: the correction is taken, or is a conflict row. Wrong: the old digits stay, with a note. CONTROL=1: the time has no T.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE readings (id INTEGER PRIMARY KEY, at TIMESTAMP, n INTEGER); INSERT INTO readings VALUES (1, '2026-05-03 09:00:45.123456', 1)"
must on office link "$W/f.sqlite"
lite f.sqlite "UPDATE readings SET at = '2026-05-03$(pick T ' ')09:00:45.123', n = 2"
run on office sync
clashed && right "a clash"
want "the time" "$(ask office "SELECT at FROM readings")" "2026-05-03 09:00:45.123"
