# O18: a restored old backup gave one home two namings

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Upgraded laptops were asked to choose between an address and itself.
- **Cause.** The second naming had the renewed identity and a new marker.
- **Fix.** Namings of one host at one address agree, across recoveries.
- **Tests.** `restored-old-backup-gives-two-names-to-one-home`.
- **Cost.** None.
