# E9: rows without a key were not in the order in which they were added

Found by the tester of the disk, a model. A process gave all its hidden keys the time of its first, so a shell's third row sorted before another command's second.

SQL and imports now look at the table's last key, and start a later series if theirs is behind it. That also covers a clock that was set back. A new series for every write would make keys compress worse.

`rows-without-a-key-change-order.sh` shows it. It costs one seek for each write to such a table.
