#!/usr/bin/env bash
# An export's cells are pasted into a workbook that counts days from 1904, so each date is 1,462 days later. One count was edited.
# The dates stay, or the import asks.
# CONTROL=1 keeps the workbook's own first day.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
must on office sql "CREATE TABLE visits (id INTEGER PRIMARY KEY, day DATE, fish INTEGER)"
must on office sql "INSERT INTO visits VALUES (1, '2026-05-21', 12), (2, '2026-05-22', 37), (3, '2026-06-23', 41), (4, '2026-06-24', 14), (5, '2026-07-25', 11)"
must on office commit -m Visits
right=$(ask office "SELECT day FROM visits ORDER BY id")
must on office export visits out.xlsx
must python3 -c '
import datetime, sys, openpyxl
from openpyxl.utils.datetime import CALENDAR_MAC_1904
book = openpyxl.load_workbook("out.xlsx")
sheet = book.worksheets[0]
sheet["C3"] = 38
if sys.argv[1] != "1":
    book.epoch = CALENDAR_MAC_1904
    for cell in sheet["B"][1:]:
        cell.value += datetime.timedelta(days=1462)
book.save("out.xlsx")' "${CONTROL:-0}"
if triggered; then answers_respelled ignore:day office visits out.xlsx --update; else works on office import visits out.xlsx --update; fi
want "the edit" "$(ask office "SELECT fish FROM visits WHERE id = 2")" 38
want "the days" "$(ask office "SELECT day FROM visits ORDER BY id")" "$right"
