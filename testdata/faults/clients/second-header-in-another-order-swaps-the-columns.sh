#!/usr/bin/env bash
# Two files of text are joined, and the second has its columns in another order. Each value goes to its column, or the import is refused.
# CONTROL=1 has one header.
. "$(dirname "$0")/../lib.sh"
alone "CREATE TABLE visits (site TEXT PRIMARY KEY, observer TEXT, checker TEXT)"
printf "site,observer,checker\nford,Ana,Carla\n$(pick 'site,checker,observer\nweir,Carla,Ben' 'weir,Ben,Carla')\n" >joined.csv
imports header office visits joined.csv
want "the observers" "$(ask office "SELECT site, observer FROM visits")" "ford,Ana weir,Ben"
