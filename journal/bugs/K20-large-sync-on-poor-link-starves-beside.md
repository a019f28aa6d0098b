# K20: pushes starved a large sync on a poor link

**Found by** the third tester of the core, a model. A sync of over 100,000 rows on a link with a round trip above 600 ms was saved, but not merged while others kept pushing.

**Cause.** Such a laptop never named itself as the lander, so a push had nobody to wait for, and each one dropped its batch. 0.3.0 got through, after 8 to 32 s.

**Fix.** With a large entry it names itself, and asks for a successor. A push no longer undoes the merge: see [large-entry.md](../large-entry.md).

**Test.** `core/large-sync-on-poor-link-starves-beside-pushes`.
