# Photos

## The problem

Three people synced 20 photos each as `BLOB`s, and a fourth, who sent one count, downloaded 180 MB. The design asked for a `FILE` type whose bytes follow the rows, and whose names on the host carry an epoch, so that the fence holds.
That leaves open how the log maps a hash to a name, for a million files.

## How the log names files

Only the chosen one was built. The others' sizes are arithmetic.

| option | why not, or why |
| --- | --- |
| One file on the host for each photo, and its hash, name and size in a record | About 50 MB of log for a million, which every clone reads. Cleanup must list every file |
| The host's name in the cell | The cell would change when cleanup voids an upload, and equal photos would clash |
| A tree of hashes on the host, read on demand | A clone reads nothing, but a laptop can't say offline what is safe. Each swap rewrites nodes, so a lander would have to merge it |
| **Shipments: a list of hashes on the host, and eight bytes of each in the record** | Chosen. It measured 9.8 MB for a million, and cleanup lists one name for each shipment |

Eight bytes are enough to decide that a file need not be sent: among a million, two share them with a chance of about 3 in 100 million. A reader checks the whole hash.
Someone who wanted to could make two such files, and have the second taken for sent. They could also delete the bucket.

The files of a shipment lie end to end, so a thousand thumbnails take a few requests, and a cut loses at most the pieces in the air.

## Who swaps

Both were built. The run is `lab fleet fresh-storm --laptops 90 --window 18s --scale 0.001 --photos-every 3 --photos 2 --photo-bytes 100000`, on a busy machine, with three seeds.

| | swaps tried | photos saved: median, slowest | slowest rows of the others |
| --- | --- | --- | --- |
| no photos | 73 to 74 | | 2.0 to 2.2 s |
| each sender swaps for itself | 258 to 278 | 17 to 20 s, 33 to 38 s | 2.0 to 2.7 s |
| **a ticket, which the lander takes** | 82 to 83 | 5.0 to 5.7 s, 6.2 to 8.0 s | 2.0 to 2.1 s |

A shipment needs no merge, so it is not an entry of the queue. The swap that would queue it names it at once.

## Filling the link

Pieces that start together end together, and the link then idles for a round trip. With their starts spread out, 60 MB took 246.0 s on a link that needs 240. Without, it took 250.6 s. Each is one run.

## What the checks found

The Spin model was written after the code, though the design asked for it first. It found nothing, and each of its nine rules is needed. With three names and two pieces it passed 39 million states without ending, so it has two and one.

The simulation with photos found a fault outside them. `Client.change` swapped a record whose plan had returned an error, so news of the home could name a pack that never reached the carrier.
The outside check found that `rows saved` didn't say when the host was only a carrier.

A long storm (seed 4041) had `review --reject` exit 0 while the curator's own photo was unsent. It was the one command that pushed a commit and sent no files. It now sends them, and exits 7 if it can't.

## Recovery beside a cleanup

A recovery from a lost log adopts every whole shipment. A cleanup that had read the log before could be deleting one of those, and the new log then named a missing file.

| option | why not, or why |
| --- | --- |
| Copy every shipment under a new name | Safe, but all of a survey's photos would pass through one laptop |
| Wait longer than cleanup's 5 s for a wave of deletes | A paused process outlasts any wait |
| Cleanup marks a shipment, and then looks at the manifest again | With a damaged index file the manifest still looks sound, so a recovery can slip between the two. In Spin this is `NO_SWAP_AFTER_MARK` |
| **Cleanup marks it, swaps, and then deletes** | Chosen. It costs one swap in a cleanup that deletes a shipment, and leaves one empty file for each |

A mark can arrive after a recovery has adopted its shipment. A second recovery would then drop saved photos, so it copies the files of a marked shipment instead of passing it over.

## Lost files

After a host was emptied, a photo that no laptop had cached was called "not sent yet" for good. Only laptops know what the old log had, and a new clone never did. So the loss is written in the new log, at eight bytes a file.
The test of this found that `remote recover` took an emptied folder for an unplugged drive, as it did at e862b83.

## What it doesn't do

- Two laptops that send equal bytes at the same moment store them twice.
- A piece that arrives after cleanup has deleted its list stays for good, unless its sender comes back and writes the list again.
- Nothing removes a saved photo from a host.
