#!/usr/bin/env bash
# Somebody sorts an export with only the column of counts selected. That column has its old values, now in rising order, and no other has moved.
# Each count stays with its row, or the import asks.
# CONTROL=1 sorts whole rows.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
must python3 -c '
print("id,site,species,fish", file=(out := open("counts.csv", "w")))
for i in range(1, 41):
    print(i, "site%d" % (i % 7), ["trout", "eel", "pike"][i % 3], i * 37 % 101, sep=",", file=out)
out.close()'
must on office import counts counts.csv --key id
must on office commit -m Counts
right=$(ask office "SELECT id, fish FROM counts ORDER BY id")
must on office export counts out.csv
must python3 -c '
import csv, sys
head, *rows = csv.reader(open("out.csv", encoding="utf-8-sig"))
ordered = sorted(rows, key=lambda row: int(row[3]))
if sys.argv[1] != "1":
    ordered = [row[:3] + [other[3]] + row[4:] for row, other in zip(rows, ordered)]
with open("out.csv", "w", newline="") as out:
    csv.writer(out).writerows([head] + ordered)' "${CONTROL:-0}"
if triggered; then answers_respelled ignore:fish office counts out.csv --update; else works on office import counts out.csv --update; fi
want "the counts" "$(ask office "SELECT id, fish FROM counts ORDER BY id")" "$right"
