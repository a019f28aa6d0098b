# Q17: a row had no history after two changes of its key's type

The tester of SQL and the clients, a model, found it. It has the root and the fix of [Q8](Q8-history-lacks-rewritten-values.md). Its test is `history-is-lost-after-two-changes-of-type`.
