# H63: `remote remove` dropped lost work that was yet to be put back

- **Found by** a model, as an untried lead that a script then confirmed.
- **How it showed.** A laptop recovered a restored host, and removed and added its remote before it synced. A side branch that only it had never came back, and nothing said so.
- **Cause.** Of a removed home's remote, only `main` is put back later.
- **Fix.** `remote remove` refuses a host that the laptop knows to have lost something, if it had any other branch or tag than `main`, until a sync has put that back. `--force` goes on.
- **Tests.** `remote-with-lost-work-is-removed`.
- **Cost.** None.

The command needs no network, so it can't warn of a loss that no sync or fetch has yet met.
