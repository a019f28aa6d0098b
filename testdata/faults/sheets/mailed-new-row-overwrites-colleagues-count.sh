#!/usr/bin/env bash
# The office mails a CSV export to Ben. Ana adds 20 mayflies at the mill on her laptop, and Ben adds 9 there in the file, by the same method. The office imports it.
# Expected: a question or a conflict row, and Ana's 20 are not gone unasked. With CONTROL=1 the file stays where it was exported.
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE finds (site TEXT, species TEXT, method TEXT, n COUNTER, PRIMARY KEY (site, species));
  INSERT INTO finds VALUES ('weir', 'mayfly', 'kick', 12), ('ford', 'mayfly', 'kick', 3)" ana
must on office export finds finds.csv
send ana "INSERT INTO finds VALUES ('mill', 'mayfly', 'kick', 20)"
must on office sync
echo mill,mayfly,kick,9 >>finds.csv
file=$(pick finds-ben.csv finds.csv); [ $file = finds.csv ] || mv finds.csv $file
try office import finds $file --update
want "the count at the mill" "$(ask office "SELECT n FROM finds WHERE site = 'mill'")" 20
