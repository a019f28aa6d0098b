# K20: pushes starve a large sync on a poor link (open)

**Found by** the third tester of the core, a model. A sync of over 100,000 rows on a link with a round trip above 600 ms is saved, but not merged while others keep pushing.

**Cause.** Such a laptop never names itself as the lander (`policy/following.go`), so a push has nobody to wait for, and each one drops its batch. 0.3.0 got through, after 8 to 32 s.

No fix was tried.

**Test.** `core/large-sync-on-poor-link-starves-beside-pushes`, which is expected to fail.
