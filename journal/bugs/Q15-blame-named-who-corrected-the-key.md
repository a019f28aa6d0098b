# Q15: blame named whoever corrected a row's own key

The tester of SQL and the clients, a model, found it. It is [A11](A11-blame-named-who-corrected-a-key.md) without a cascade.

**Test.** `sql/blame-names-whoever-corrected-the-key`.
