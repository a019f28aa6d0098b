# O64: an old home gave up its rows, and never its photos

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** After a restore that no laptop noticed, syncs with the old home, a copy or a stick brought the lost rows home without their photos.
- **Cause.** A copy of the home was taken to have only what the home has, and a receipt to hold for good.
- **Fix.** Once a laptop has synced with the home since it saw a carrier's shipments, it takes on whatever the home lacks of them.
- **Tests.** `photos-stay-on-old-home-that-comes-back`, with its three cases.
- **Cost.** Such a sync compares the two lists of files. That was not timed. The photos go a round after their rows, since until then the laptop can't tell a loss from its own old news of the home.

A first try compared the identities of the two hosts, and did nothing: a restore that nobody notices gives no new one.
