#!/usr/bin/env bash
# The home is emptied and recovered. Mal has committed a row of a locked table, and reaches the home first, in one of several ways.
# Right: her row is not on main, and it waits once both have synced. Control: the office syncs first.
. "$(dirname "$0")/../lib.sh"
own_settings
story() {
  start "CREATE TABLE species (name TEXT PRIMARY KEY)"
  rules; must on office rule locked species; must on office sync -m Lock; joins mal
  edit mal "INSERT INTO species VALUES ('yeti')"
  rm -rf host; mkdir host; must on office remote recover
  triggered || must on office sync
  must on mal remote remove origin; must on mal remote add origin "$W/host"
  case $way in
    fetch) runs mal fetch; runs mal sync ;;
    push) runs mal push; runs mal push ;;
    forgetful) runs mal fetch; must on mal remote remove origin; must on mal remote add origin "$W/host"; runs mal sync; runs mal push ;;
  esac
  does office sync; runs mal sync; does office sync
  want "rows in the locked table, by $way" "$(ask office "SELECT count(*) FROM species")" 0
  want "rows that wait, by $way" "$(ask office "SELECT count(*) FROM trail_held WHERE table_name = 'species'")" 1
}
for way in fetch push forgetful; do
  (W=$W/$way; mkdir "$W"; cd "$W" || exit 2; story; exit 0) || exit
done
