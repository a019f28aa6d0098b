#!/usr/bin/env bash
# A submission is edited on the server, and an answer is emptied. The JSON leaves the member out, as it does for any
# question without an answer, and the old count stays. In the control the member is null.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
echo '{"count":2,"next":null,"results":[{"_id":1,"seen":"yes","birds":"4"},{"_id":2,"seen":"yes","birds":"2"}]}' > form.json
must on office import --source form form.json; must on office commit -m first
echo '{"count":2,"next":null,"results":[{"_id":1,"seen":"no"'"$(pick '' ',"birds":null')"'},{"_id":2,"seen":"yes","birds":"2"}]}' > form.json
imports 'birds' office --source form form.json
want "the first submission" "$(ask office "SELECT seen, coalesce(birds, 'none') FROM form WHERE _id = 1")" no,none
