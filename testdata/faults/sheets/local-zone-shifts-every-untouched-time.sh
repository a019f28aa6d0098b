#!/usr/bin/env bash
# An export's times have no zone. R on a laptop in East Africa reads them as local, and writes them back as UTC, so each is three hours earlier.
# One count was edited. The times stay, or the import asks.
# CONTROL=1 runs R in UTC.
. "$(dirname "$0")/../lib.sh"
must "$T" init office
must on office sql "CREATE TABLE sightings (id INTEGER PRIMARY KEY, seen TIMESTAMP, animals INTEGER)"
must on office sql "INSERT INTO sightings VALUES (1, '2026-05-01 01:30:15', 5), (2, '2026-05-02 11:31:16', 6), (3, '2026-05-03 12:32:17', 7), (4, '2026-05-04 18:33:18', 2), (5, '2026-05-05 22:34:19', 1)"
must on office commit -m Sightings
right=$(ask office "SELECT seen FROM sightings ORDER BY id")
must on office export sightings out.csv
zone=EAT-3
control && zone=UTC
must env TZ=$zone Rscript -e 'rows <- read.csv("out.csv"); rows$animals[2] <- 9L
rows$seen <- format(as.POSIXct(rows$seen), "%Y-%m-%dT%H:%M:%SZ", tz = "UTC"); write.csv(rows, "out.csv", row.names = FALSE)'
if triggered; then answers_respelled ignore:seen office sightings out.csv --update; else works on office import sightings out.csv --update; fi
want "the edit" "$(ask office "SELECT animals FROM sightings WHERE id = 2")" 9
want "the times" "$(ask office "SELECT seen FROM sightings ORDER BY id")" "$right"
