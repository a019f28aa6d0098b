# G57: one settled clash made `most-rows` sum the crew's syncs

- **Found by** the tester of the fixes of restores and carriers, a model.
- **How it showed.** Small syncs of several people waited together, under the name of the member who had settled a clash in the first.
- **Cause.** Since G48's fix, a sync that clashes travelled inside the one that settles it, and so did all that built on it.
- **Fix.** Each goes home by itself, since the answer can now land beside the held rows. See [built-on-held-work.md](../built-on-held-work.md). Under `hold backlog`, and after an answer about a definition, they still travel together. That is A131, which `settled-clash-sums-the-crews-whole-syncs` shows.
- **Test.** `settled-clash-sums-the-crews-syncs`.
- **Cost.** If a member's answer on a stick drops a colleague's value that clashes with the home, a curator is asked about that value too.
