#!/usr/bin/env bash
# A script writes several frames against one base: other rows, other columns, and batches of new rows. Expected: no question.
# A frame that lacks an edit of the first is asked about, and goes in with the answer. CONTROL=1 leaves that one out.
. "$(dirname "$0")/../lib.sh"
aws_key test test
q "$T" init a && q A sql "CREATE TABLE c (site TEXT PRIMARY KEY, n INTEGER, note TEXT); INSERT INTO c VALUES ('ford', 2, 'x'), ('weir', 1, 'y')" &&
  quiet a commit -m start || exit 2
write() { local row=$1; shift; echo "$row" | A import c - --format jsonl --update --base HEAD "$@"; }
for row in '{"site":"weir","n":100}' '{"site":"weir","note":"q"}' '{"site":"ford","n":5}' '{"site":"mill","n":7}' '{"site":"pool","n":8}'; do
  write "$row"; want "the exit code for $row" $? 0
done
if [ -z "${CONTROL:-}" ]; then
  back='{"site":"weir","n":1}'
  write "$back"; want "the exit code for a frame that lacks an edit" $? 1
  write "$back" --same-as none; want "the exit code with the answer" $? 0
fi
want "the rows" "$(ask a "SELECT * FROM c")" "ford,5,x mill,7, pool,8, weir,100,q"
