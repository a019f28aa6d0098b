#!/usr/bin/env bash
# The office corrects Cy's age. Ben is taken out on the server, so Cy moves up, with her dose. Whichever comes first and
# whatever the answer, nobody is there twice or lost, and another household's change lands. In the control Ben stays.
. "$(dirname "$0")/../lib.sh"
download() {
  local n=0 name
  printf '%s\n' village,KEY Oak,k1 Elm,k2 > h.csv
  printf '%s\n' name,age,PARENT_KEY,KEY "$1,1,k2,k2/m[1]" > h-m.csv; shift
  echo dose,PARENT_KEY,KEY > h-d.csv
  for name; do
    n=$((n + 1))
    echo "$name,400,k1,k1/m[$n]" >> h-m.csv; echo "$name,k1/m[$n],k1/m[$n]/d[1]" >> h-d.csv
  done
  rm -f h.zip; python3 -m zipfile -c h.zip h.csv h-m.csv h-d.csv
}
# story FIRST SQL ANSWER PEOPLE
story() {
  cd "$(mktemp -d -p "$W")" || exit 2
  start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" server
  download Ev Ben Cy Di
  must on server import --source h h.zip; must on server sync -m first; must on office sync
  must on office sql "$2"
  [ "$1" = office ] && { must on office sync -m correction; must on server sync; }
  download Eve $(pick '' Ben) Cy Di
  run on server import --source h h.zip
  ((code == 3)) && ! control && works on server resolve "--$3"
  works on server sync -m second
  run on office sync -m correction
  control && { want "the sync" $code 0; return; }
  ((code == 3)) && settle "$3"
  want "$1 first, and $3" "$(ask office "SELECT name, age FROM h_m ORDER BY 1")" "$4"
  want "the doses" "$(ask office "SELECT dose, age FROM h_d LEFT JOIN h_m ON h_d.PARENT_KEY = h_m.KEY AND dose = name ORDER BY 1")" "${4% Eve,1}"
}
correction="UPDATE h_m SET age = 40 WHERE name = 'Cy'"
story office "$correction" ours "Ben,400 Cy,40 Di,400 Eve,1"
story office "$correction" theirs "Cy,400 Di,400 Eve,1"
story server "$correction" theirs "Ben,400 Cy,40 Di,400 Eve,1"
story server "$correction" ours "Cy,400 Di,400 Eve,1"
story office "DELETE FROM h_m WHERE name = 'Di'" ours "Ben,400 Cy,400 Eve,1"
story server "DELETE FROM h_m WHERE name = 'Di'" theirs "Ben,400 Cy,400 Eve,1"

# Two laptops that import the same move don't clash.
cd "$(mktemp -d -p "$W")" || exit 2
start "CREATE TABLE notes (id INTEGER PRIMARY KEY)" server
download Ev Ben Cy Di
must on server import --source h h.zip; must on server sync -m first; must on office sync
download Eve Cy Di
for name in server office; do works on $name import --source h h.zip; works on $name sync -m second; done
download Eve Di Flo Gus
works on office import --source h h.zip
want "after two imports" "$(ask office "SELECT name FROM h_m ORDER BY 1")" "Di Eve Flo Gus"
