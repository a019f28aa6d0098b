# O78: a restored home is called a carrier at a new address

This was open in 0.4.0. It was a known issue without a test, and its finder is not recorded here.

**How it shows.** The home is restored from a backup that lacks nothing, so nobody runs `remote recover`. Ben then clones the same folder by another path. His syncs give `home: false`, though his work goes to the home.

**Cause.** At a new address, `isHome` (`remote/home.go`) compares the facts of the home's marker with the recorded ones. A restore changes them just as copying does, and a sync at the old address does not record them anew.

**Way round.** Run `remote home origin` on a laptop that knows the host as its home.

**Test.** `operator/restored-home-is-a-carrier-at-a-new-address`, which is expected to fail.

**Tried.** `writeHome` recorded the marker's facts anew at each swap at the home's recorded address. The script then passed, but the change caused a worse bug. If a copy stands at that address for one sync, it records its own facts. Once the real home is back and the copy is elsewhere, a new clone of the copy is told `home: true`. Without the change it is told `home: false`. The change also costs a listing for each swap, and was undone.

A sync can't tell a restore from such a copy, because both are the same files with new facts at the old address. So the choice stays with a person, through `remote home` or `remote recover`.

## Since 0.5.0

It is mended. Two paths of one folder are one host, and `remote recover` records the marker anew, which the guide asks for after every restore.
