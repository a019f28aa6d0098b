#!/usr/bin/env bash
# nullif(budget, total) is NULL where the budget equals the total of decimal_sum. CONTROL=1 uses sum.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE bills (id INTEGER PRIMARY KEY, cost DECIMAL(8,2)); INSERT INTO bills VALUES (1, 4), (2, 5)"
want "whether 9 equals the total" "$(ask office "SELECT nullif(9, $(pick decimal_sum sum)(cost)) IS NULL FROM bills")" 1
