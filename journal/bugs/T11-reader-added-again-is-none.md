# T11: after a restore, a reader who was added again was none

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** A curator fetched from a recovered host, removed Ben and added him again. After her sync he read nothing.
- **Cause.** The change was made beside the lost commits, where the readers were not those that she saw.
- **Fix.** The readers can't be changed until the laptop has put back what the home lost. Making the change on the head was rejected, since a removal would then wait with the lost work.
- **Tests.** `reader-added-again-after-a-restore-is-no-reader`.
- **Cost.** One sync comes first.
