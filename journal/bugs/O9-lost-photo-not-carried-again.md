# O9: a crew's photo that the home had lost was never carried again

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The stick had the photo, and no sync took it home.
- **Cause.** A receipt on the stick stood for good.
- **Fix.** A laptop takes a shipment along despite its receipt if the home's log calls one of its files lost.
- **Tests.** `crews-lost-photo-is-never-carried-again`.
- **Cost.** One more reading of the home's ledger in a sync with a carrier, not measured.
