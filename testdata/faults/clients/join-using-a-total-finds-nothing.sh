#!/usr/bin/env bash
# Totals of decimal_sum are joined to the sums that were paid, by USING. Expected: the rows that ON gives, or a refusal that names ON.
# CONTROL=1 uses sum.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE bills (id INTEGER PRIMARY KEY, site TEXT, cost DECIMAL(8,2)); CREATE TABLE payments (id INTEGER PRIMARY KEY, site TEXT, amount DECIMAL(8,2));
  INSERT INTO bills VALUES (1, 'ford', 4), (2, 'ford', 5), (3, 'mill', 7); INSERT INTO payments VALUES (1, 'ford', 9), (2, 'mill', 6);
  CREATE VIEW owed AS SELECT site, $(pick decimal_sum sum)(cost) AS total FROM bills GROUP BY site;
  CREATE VIEW paid AS SELECT site, sum(amount) AS total FROM payments GROUP BY site"
by_using="SELECT site FROM owed JOIN paid USING (site, total)"
run on office sql "$by_using"
! control && refused 'with ON' && { echo "a clear refusal, which is right"; exit 0; }
want "the sites that have paid, by USING" "$(ask office "$by_using")" ford
want "the sites that have paid, by ON" "$(ask office "SELECT o.site FROM owed o JOIN paid p ON o.site = p.site AND o.total = p.total")" ford
