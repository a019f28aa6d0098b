# H69: a new survey took a host that had lost its manifest

- **Found by** the tester of the operator's tools, a model, as a lead without a script.
- **How it showed.** A host lost its manifest, and a new survey's first sync took it for empty. That survey's `gc --remote` deleted the old one's packs, and `remote recover` refused the host as another database's. A row that was saved, and on no laptop, was gone.
- **Cause.** Only a laptop that knew the host could tell that it was not empty. Any other went by the missing manifest alone.
- **Fix.** The push that founds a host first lists it. It is refused if the host has a list of photos, or a pack with commits of which the laptop has none. That also covers a laptop of the same survey that has never seen the host, and a forced move.
- **Why not refuse any file.** A first sync that is killed leaves packs, and its owner or a colleague must be able to try again. Such a pack has the start of the history, which both know, or no commit at all.
- **What is left.** A laptop of the same survey passes if it has some commit of each pack, and the host has no photos. A pack of a first sync looks the same whether its swap was made or not. That laptop's cleanup then deletes the saved work that it lacks, and one that knew the host is told that it holds a different database. `hosts/colleague-takes-stick-that-lost-its-manifest` shows it, and is open.
- **Tests.** `hosts/new-survey-takes-host-that-lost-its-manifest`, and `hosts/first-sync-that-was-cut-short-is-tried-again` for what must still work.
- **Cost.** Two listings for a host's first sync. One that is tried again downloads what the earlier try left. If that was another survey's, the host must be emptied first.

The two listings first came one after the other. `TestSavingComesFirstWhenReadsAreCapped` then failed in about one run of five, against one of 27 without the fix.
The simulation draws its faults from the clock, so a longer first push gives the storm other ones. One laptop then had a poll dropped, and waited almost 2 s more for an answer, apparently throttled.
With the listings side by side, which saves a round trip, 44 runs of 44 passed. That is another draw, and the slow tail under a cap on reads is still there.

## Since 0.5.0

It is mended. A new host gets its manifest before any pack, so a host with packs and no manifest is always refused.
