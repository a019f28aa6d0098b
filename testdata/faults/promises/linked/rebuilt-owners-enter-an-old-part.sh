# T81. J18 with a part that 0.5.0 refreshed after the renaming, and that has forgotten the name. The new owners enter it after the upgrade.
# In the control the new program does it all.
. "$(dirname "$0")/../../lib.sh"
own_settings
[ -x "${OLD5:-}" ] || broke "name 0.5.0 in OLD5"
NEW=$T
! triggered || T=$OLD5
owners="owners (site INTEGER PRIMARY KEY REFERENCES sites, phone TEXT)"
start "CREATE TABLE sites (id INTEGER PRIMARY KEY, watershed TEXT); INSERT INTO sites VALUES (1, 'Gila');
  CREATE TABLE $owners; INSERT INTO owners VALUES (1, 'phone-555')" ben
must on office link "$W/gila.gpkg" --only "sites WHERE watershed = 'Gila'" --without owners
save ben "ALTER TABLE owners RENAME TO owners_old"; must on office sync
T=$NEW
save ben "CREATE TABLE $owners; INSERT INTO owners SELECT * FROM owners_old; DROP TABLE owners_old"
run on office sync
want "phone numbers in the file" "$(grep -ac phone-555 gila.gpkg)" 0
