# B142. Tom, a curator, turns down a side branch's stock, with a row that then lands on main too. So his sync waits whole. Cy has some
# of his work from a stick, and deletes more stock. The office turns Cy's branch down, and takes Tom's in the same review.
# Right: that review lands, since main has not moved. In the control the office takes both.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE stock (id INTEGER PRIMARY KEY); INSERT INTO stock VALUES (1), (2), (3), (4), (5), (6);
  CREATE TABLE sites (id INTEGER PRIMARY KEY, status TEXT); INSERT INTO sites VALUES (1, NULL); CREATE TABLE visits (id INTEGER PRIMARY KEY)" ana ben cy tom
set_rules curators office@example.org,tom@example.org most-rows 2
lab ana
stick tom cy
edit ben "INSERT INTO stock VALUES (11)"; must on ben branch extra; must on ben push origin extra
must on ana fetch; must on ana merge origin/extra
save ana "DELETE FROM stock WHERE id <= 3; INSERT INTO visits VALUES (1)"
must on tom fetch; clashing tom merge origin/lab; must on tom resolve --ours; must on tom commit -m lab
edit tom "INSERT INTO visits VALUES (2); UPDATE sites SET status = 'tom'"; step tom sync stick
save office "UPDATE sites SET status = 'office'"
clashing tom pull; must on tom resolve --ours; must on tom commit -m main
hears ben office
save office "UPDATE sites SET status = 'again'"
clashing tom sync
edit cy "DELETE FROM stock WHERE id > 3; UPDATE sites SET status = 'cy'"
step cy sync stick; clashing cy pull stick; must on cy resolve --ours; must on cy commit -m stick
clashing cy sync
hears office
clashing office review $(branches office)
must on office sql "UPDATE trail_conflicts SET take = '$(pick ours theirs)' WHERE kind = 'rule'"
finish office theirs
runs office sync -m review
want "the exit code of the review's sync" "$code" 0
