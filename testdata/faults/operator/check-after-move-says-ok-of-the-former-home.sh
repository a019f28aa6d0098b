#!/usr/bin/env bash
# The curator moves the home with the three commands of docs/hosts.md. A pack on the new home is damaged later, and she runs the setup
# guide's monthly `verify --remote`. Expected: it finds the damage, or says that what it checked is a carrier and not the home.
# CONTROL=1: she has also pointed `origin` at the new home, which the manual tells only the other laptops to do.
. "$(dirname "$0")/../lib.sh"
own_settings
curated_survey "CREATE TABLE counts (id INTEGER PRIMARY KEY, note TEXT)"
must on office remote add new "$W/second"; must on office sync new; must on office remote home new
must on office sql "INSERT INTO counts VALUES (1, hex(randomblob(30000)))"; must on office sync new -m work
control && { must on office remote remove new; must on office remote set origin "$W/second"; }
flip "$(ls -S second/packs/*-* | head -1)" 20000
quiet office verify --remote "$(control && echo origin || echo new)" && exit 2
heard=$(on office verify --remote 2>&1); code=$?; echo "$heard"
((code == 1)) || grep -qi 'carrier\|home' <<<"$heard" || { echo "it says ok, and the home is damaged"; exit 1; }
