#!/usr/bin/env bash
# An answer is emptied on the server, and no object of the next download has its member. Its cell must be emptied too, but
# not in a submission that the download lacks. In the control the download has that submission too, and so the member.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
# story LIST COLUMN WAS IS OTHER
story() {
  echo "{\"$1\":[$3,$5]}" > form.json
  must on office import --source "$1" form.json; must on office commit -m first
  echo "{\"$1\":[$4$(pick '' ",$5")]}" > form.json
  works on office import --source "$1" form.json
  want "$2 in $1" "$(ask office "SELECT _id FROM \"$1\" WHERE \"$2\" NOT NULL")" 2
  must on office commit -m second
}
story results birds '{"_id":1,"birds":4}' '{"_id":1}' '{"_id":2,"birds":2}'
story value nest-eggs '{"_id":1,"nest":{"eggs":4}}' '{"_id":1,"nest":null}' '{"_id":2,"nest":{"eggs":2}}'
point() { echo "{\"type\":\"Feature\",\"properties\":{\"_id\":$1},\"geometry\":{\"type\":\"Point\",\"coordinates\":[$2]}}"; }
story features altitude "$(point 1 5.5,6.5,70)" "$(point 1 5.5,6.6)" "$(point 2 5.5,6.5,80)"
