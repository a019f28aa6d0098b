# M74: a table that had a name for a moment took its edits

It had the root and the fix of [S60](S60-import-missed-a-remade-table.md), which has the account and names the test.
