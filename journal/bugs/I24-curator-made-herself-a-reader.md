# I24: a curator who was no reader made herself one

- **Found by** the tester of the guards, a model.
- **How it showed.** She revoked the last reader and the spare, added herself, and read all later values.
- **Cause.** A group with no holder left took a reader from any curator. With holders left, any earlier key would do.
- **Fix.** Adding a reader takes the group's newest key, or a laptop or spare that is still a holder.
- **Test.** `curator-who-is-no-reader-reads-later-values`.
- **Cost.** A group that has lost every laptop and spare can't be used again.
- **Left in 0.6.0,** and [since mended](../trust-by-a-word.md). Any curator's revocation made a key, which a changed program could keep. If only readers made keys, nobody could write a private cell between a revocation and a reader's next sync. That would not stop her either, since a curator may replace the column. `non-reader-makes-the-key-of-later-values` and `curator-replaces-a-private-column-with-her-own` showed the two. A reader's sync could replace her key, but the cells until then would still be sealed to it.
