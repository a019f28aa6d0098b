# M71: a table that was once typed in again could not be rebuilt cleanly

It had the root and the fix of [S60](S60-import-missed-a-remade-table.md), which has the account and names the test.
