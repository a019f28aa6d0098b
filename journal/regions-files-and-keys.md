# Regions: photos, private columns and host keys

## Photos

The plan left a photo on the host that saved it, and had full copies fetch it from there. Every full copy would then need a way to each region's host, with its key and its list of files. A backup or a move of the whole would lack most photos.

So the exchange copies every file of a region's up, and gives each region those that its commits name. That stores a photo twice, and no laptop's code changes. Cleanup never drops a file that a host's log names.

Copying a file with its commit would miss most, since a sync sends its rows first and its files perhaps days later. Each round therefore compares the hosts' lists. What a region's commits name is remembered in the exchange's copy, which is only a cache.

A region that names a file's hash gets that file. It can know the hash only by having had the cell or the bytes.

Files are copied one shipment at a time, after a round's rows. The next round waits for that, so a large first copy delays rows. This has not been measured.

## Private columns

Sealed cells and the groups' rows needed no change. But a region takes a reader whom it doesn't list for one who has left, and then seals nothing. So only national members can be made readers.

A group's key also ends when the number of revoked keys passes the number that its maker knew. A region counts only those that it lists, so it missed that until the next key arrived. That matters only for a laptop that read by a spare, since a revoked reader is seen directly. Listing all revoked keys everywhere would tell each region of the others' staff, so [a row records the key's end](regions-judged-twice.md#leaks).

## Host keys

The exchange's copy of a region is an ordinary laptop of it, with a ring of its own. So it founds a key for the members that the region lists, and renews it by the ordinary rule. A curator who has just joined opens a region with her invitation's pass.

The whole survey lists every region's members, and at first wrapped its own next key for them too: a test cloned the whole with a region's laptop. A host's key now goes only to those who are still let into that host.

An invitation could have carried no key, and relied on a new one being wrapped for it. Each invitation would then cost a new key, and would not say that the host must be encrypted. Reading the key straight from the region's host was dropped too: whoever can write there could put another region's key file in its place. The key now comes from the exchange's copy, once that has been shown to be this region of this survey.
