# H26: removing a stick dropped the crew's work

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The next sync went home without a colleague's week.
- **Cause.** The cargo was in the remote's record.
- **Fix.** `remote remove` refuses while there is cargo that no branch of the laptop has. `--force` goes on.
- **Tests.** `removing-stick-drops-crews-work`.
- **Cost.** None.
