#!/usr/bin/env bash
# A view lists the next visits, which datetime() works out, and then the visits' TIMESTAMP. A filter picks what comes after 10:00 on
# 1 March. Expected: it has the visit at 12:30. CONTROL=1 lists the visits first.
. "$(dirname "$0")/../lib.sh"
next="SELECT 'next' AS kind, datetime(began, '+7 days') AS at FROM visits" visits="SELECT 'visit' AS kind, began AS at FROM visits"
alone "CREATE TABLE visits (id INTEGER PRIMARY KEY, began TIMESTAMP); INSERT INTO visits VALUES (1, '2024-03-01T12:30:00Z');
  CREATE VIEW events AS $(pick "$next UNION ALL $visits" "$visits UNION ALL $next")"
want "the events after 10:00" "$(ask office "SELECT kind FROM events WHERE at > '2024-03-01T10:00:00Z' ORDER BY kind")" "next visit"
