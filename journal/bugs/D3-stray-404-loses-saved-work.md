# D3: one stray 404 lost saved work

Found by the tester who followed others' leads, a model. A proxy's "404 page not found" set a sound entry aside, or had a recovery drop a sound pack.

The cause, the fix and its cost are in [K2](K2-damaged-lander-sets-work-aside.md). The tests are `stray-404-sets-saved-work-aside` and `stray-404-makes-recovery-drop-saved-work`.

Besides, on Google a 404 now counts as a missing file only in Google's own words or its emulator's. No real Google bucket was tried. `TestAProxysPlain404IsNoMissingFileOnGoogle` shows that.
