# J77. One curator keeps 5 against a contractor's file. Another, who has not heard of that, takes a held 7 in the same cell.
# Right: the two decisions clash. Wrong: the later one wins. CONTROL=1: the file is an export, and no linked one.
. "$(dirname "$0")/../../lib.sh"
own_settings
start "CREATE TABLE t (id INTEGER PRIMARY KEY, x INTEGER); INSERT INTO t VALUES (1, 4)" tom cy
rules curators office@example.org,tom@example.org
if triggered; then
  must on office link "$W/f.sqlite"; must on office link "$W/f.sqlite" --copy "$W/away.sqlite"; lite away.sqlite "UPDATE t SET x = 20"
  file=(--all "$W/away.sqlite")
else
  must on office export t "$W/away.csv"; sed -i 's/^1,4/1,20/' away.csv
  file=(t "$W/away.csv" --update)
fi
save office "UPDATE t SET x = 5"; clash cy "UPDATE t SET x = 7"; must on tom sync
exits 3 on office import "${file[@]}"; must on office resolve --ours
exits 3 on tom review; must on tom resolve --theirs
must on office sync -m "Keep 5"; run on tom sync -m "Take 7"
want "the exit code of the later decision" "$code" 3
