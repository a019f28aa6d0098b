# N2: a copy at the environment's endpoint was called the home

- **Found by** the tester of clients and connectors, a model.
- **How it showed.** A sync with a camp's copy said `home: true`.
- **Cause.** The role was remembered by the remote's name.
- **Fix.** The remembered role counts only with the endpoint and Azure account that the environment gave when it was found.
- **Tests.** `copy-at-environments-endpoint-is-called-home`.
- **Cost.** One listing when the endpoint changes.

Deleting the remembered role was considered. A laptop at a second address could then not recover an emptied home as the home.

## A second look

The tester of the fixes of moves and recovery, a model, found that the real home was then said to have lost changes, since both hosts shared one remote's mirror. A command is now refused, before it notes anything, if a variable has turned a remote from the home into a copy or the other way round. The test is `real-home-is-called-restored-after-copy`. The copy must be added as a remote of its own.
