# Checking and shortening a long log

## `verify --remote`

It rebuilt every commit's tables on the disk. After 10,000 backlogs at scale 0.3 that wrote 33 GB, nearly all of it trees that the next commit replaced.

| option | why or why not |
| --- | --- |
| collect the scratch store as it goes | It bounds the room, and not the bytes written |
| check only the last commit's tables | A wrong commit in between would go unseen, and laptops build those too |
| **build in memory, and write only what outgrows 640 MiB** | Chosen. A survey whose changed chunks exceed that still writes more than a clone, and that case was not measured |

The laptop also remembers the heads that it has rebuilt, and starts from them next time. A commit's hash covers its history, so they can't have changed.
The host's files can, so all of them are downloaded and checked each time.

A run that was cut short used to remember nothing. It has two things to go on from, its downloads and its rebuilding.

| option for the downloads | why or why not |
| --- | --- |
| keep the scratch database | It would leave a clone's worth of disk behind, and need a lock and a cleanup of its own |
| **remember which records were sound, and take their commits from the laptop** | Chosen. The earlier run showed that the host's packs hold those commits, and a chunk's name fixes its bytes. A laptop that lacks them downloads them again |

These were weighed by argument. The list lasts a week, so that a check which is never finished can't vouch for old files for ever.

Rebuilding goes down the tree of the parents that edits start from, so what is done at any moment is not the ancestors of a few heads. The laptop remembers the heads, and the roots of the subtrees that are left.

After 2,500 syncs of 120 rows a commit at scale 0.1, the first run takes 119 CPU seconds and the second 3.8. Each writes 84 MB, and a clone writes 208.

## The snapshot

The manifest listed a snapshot's packs, so a snapshot was limited to 256 MiB, and a larger one was skipped in silence. Raising the limit would have grown the file that every sync reads.
The manifest now names one file that lists the packs, as an entry in the queue already could.

Deciding whether a snapshot pays read every commit since the last one. It now reads the newest 50,000, and takes the rest to be like them.
With that and more eager collection of garbage, `gc --remote` after a year takes 5.5 s and 279 MB. It took 19 s and 1,275 MB, in a survey made another way.
