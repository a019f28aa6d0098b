# I41: a sync downloaded a large change twice

**Found by** the simulation, with the seed 550000268.

**How it showed.** A sync with no faults read 17 MB in place of 8.5, and took over ten minutes on its slow link.

**Cause.** A colleague's large entry was saved, and her sync was cut short. Her next one sent later commits behind the same packs, as a second entry. Both landed, so two records named those packs, and a reader downloaded all packs of each.

**Fix.** A record that repeats a pack is read from its end, until nothing is lacking. A record of which the laptop may have most from another host was already read in that way. Simply skipping a pack that was named before would be wrong after a local cleanup.

**Test.** `.ci/simulate` plays the seed.

**Cost.** The new packs of such a record are read one at a time. If an earlier command read the first record, and that has left the manifest's tail, the repeat is not seen.
