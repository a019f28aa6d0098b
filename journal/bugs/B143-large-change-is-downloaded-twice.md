# B143: a large change is downloaded twice (open)

**Found by** the simulation, with the seed 930011545 on 0c03aecb.

**How it showed.** A laptop on a slow link read two packs of 8 MB twice each, and took 21 minutes. No value was lost or wrong.

**Cause.** A sync is cut short after it was saved. Its laptop saves before it catches up, so its next sync sends the same commits again. A reader then has two ways to pay twice, beyond the one that [I41](I41-large-change-is-downloaded-twice.md) mended.

- The first sync has landed, and the second is still queued with the same pack. The reader downloads it for the record, and again for the entry, since a lander needs the name of every chunk in an entry's packs. The seed's second pack fits this. Its first pack was not traced.
- The change did not fill a pack, so the second sync packs it with later commits, under another checksum. Nothing in the log says that the two overlap.

**Why it stays open.** The first needs landed packs to be kept until the queue has been read, or an entry to be judged without its packs. The second needs the sender to catch up before it saves, or a new field in the log. None of these is small, and none was built.

**Test.** `TestAChangeThatWasSentTwiceIsDownloadedOnce` counts the bytes in both cases, and is expected to fail.
