#!/usr/bin/env bash
# F205. A sheet names its observers above the header, and each column of results has one such as <0.1. It comes in.
# CONTROL=1 has only numbers in one of them.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE water (site TEXT PRIMARY KEY, nitrate TEXT, phosphate TEXT)"
printf '%s\n' Observers:,Ana,Ben site,nitrate,phosphate 'ford,<0.1,0.5' "weir,2.3,$(pick '<' '')0.01" mill,1.2,0.3 >sheet.csv
works imported office water sheet.csv
want "the sites" "$(ask office "SELECT site FROM water")" "ford mill weir"
