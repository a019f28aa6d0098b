# M51: a rebuild into a committed empty copy misplaced an edit

The tester of the last fixes, a model, found it. It has the root of [M50](M50-refreshed-list-misplaces-edit.md), which has the account.
