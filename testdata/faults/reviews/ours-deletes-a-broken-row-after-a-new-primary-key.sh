# The office lowers a layer's foot and Ben raises its top, which break a CHECK together. In the review the curator gives the table
# another primary key, and takes ours. Right: the layer is as the office had it, and isn't deleted. Control: the key stays.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE layers (id INTEGER PRIMARY KEY, tag TEXT NOT NULL, top INT, foot INT, CHECK (top <= foot)); INSERT INTO layers VALUES (1, 'a', 0, 9)" ben
save office "UPDATE layers SET foot = 5"
clash ben "UPDATE layers SET top = 7"
exits 3 on office review
if triggered; then step office sql "ALTER TABLE layers DROP PRIMARY KEY; ALTER TABLE layers ADD PRIMARY KEY (tag)"; fi
finish office ours
want "the layer" "$(ask office "SELECT tag, top, foot FROM layers")" a,0,5
