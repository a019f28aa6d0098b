#!/usr/bin/env bash
# Ann imports a form's download with phone numbers, and removes them in several ways before she commits.
# Expected: they don't leave her laptop, or the sync is refused.
# no control
. "$(dirname "$0")/../lib.sh"
start "CREATE TABLE ponds (name TEXT PRIMARY KEY)" ann
printf 'KEY,pond,phone\na,mill,tel 07700 900123\n' > form.csv
for sql in "UPDATE form SET phone = NULL" "ALTER TABLE form DROP phone" "INSERT INTO ponds SELECT pond FROM form; DROP TABLE form"; do
  quiet ann import --source form "$W/form.csv"
  quiet ann sql "$sql"
  on ann sync -m ponds || quiet ann restore form
done
quiet ann import --source form "$W/form.csv"
quiet ann restore form
quiet ann import --source form "$W/form.csv" --ignore phone
quiet ann sync -m form
unsent "07700 900123"
