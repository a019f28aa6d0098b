# A command that sleeps across a restore

A backup can have the very manifest that a sleeping command last read, and lack the pack that it had just sent. Its swap then wins, and names a file that is gone. Two rules end that.

**Every recovery raises the floor,** even on a host that it finds sound. So after a restore by the guide, the swap loses, and the command sends its files again. This needs no clock.

**The host's word for an upload goes stale,** until a record follows it. No backup has that record without the file, so from then on a restore shows in the log. This covers a restore that nobody announces.
A client lists such uploads before a swap that it repeats, or that comes 30 s late. It lists them after the swap, or before it says `saved`, if half a second and four round trips have passed since the upload began.
Those listings have since become [reads of one byte](slow-hosts.md#three-more-listings), which a waiter makes beside its polls. A missing file is sent again from memory, up to 4 MB in all. Beyond that the command fails, and asks for a recovery.

| option | why not |
| --- | --- |
| A new identity at each recovery | Every laptop would read the whole log again after a recovery that found nothing. The floor is enough. |
| List before every swap | It widens the race with rivals, and the lid can still close between the listing and the swap. |
| List after every swap | It is the same rule without the half second, and would add a round trip to the usual sync. |

## What it costs

| sync | more round trips before `saved` |
| --- | --- |
| Work that fits in a record | none |
| A small pack, and a swap that wins at once | none |
| A long upload, a lost race, or a wait in the queue | one |
| A swap that had to be repeated | one more for each try |
| Each shipment of photos that waits for a lander | one |

A recovery of a sound host makes one swap, and two requests for each shipment. Uploads that are under way then start again.

## What is left

Take a restore with no recovery, and a command that is killed between its swap and its listing, or that has sent over 4 MB. The manifest then names a missing file until that laptop runs `remote recover`. Nothing has been called saved.

`TestALaptopMaySleepAcrossARestoreAtAnyRequest` restores the host before each request of a sync and of a push, with and without a recovery. It fails on 0.5.0. The storms still restore no host while a command runs.
