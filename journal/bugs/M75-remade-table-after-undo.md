# M75: after `undo`, a row typed into a remade table took an edit

It had the root and the fix of [S60](S60-import-missed-a-remade-table.md), which has the account and names the test.
