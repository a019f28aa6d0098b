# M73: a table made again with new column names clashed whole

It had the root and the fix of [S60](S60-import-missed-a-remade-table.md), which has the account and names the test.
