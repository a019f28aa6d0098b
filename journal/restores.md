# One survey through any number of restores

## The problem

A recovery gives the host a new identity, and lists the old ones in the manifest. That list was the only thing that tied the two together.
Recover once, overwrite the manifest, and recover again: the second manifest knew only the identity of the laptop that made it. A laptop that had been away
throughout was told that the host held another database, and every invitation was void.

Cleanup had a kindred fault. It deletes by a manifest that it read earlier. A restore takes the floor back and names old files again, so the guide said to stop
`gc --remote` first. A note is no fix.

## Identities

| option | what it misses |
| --- | --- |
| Each laptop remembers the whole list | The recovering laptop may itself have been away during the first recovery, and so lack the identity that others hold |
| A file on the host with the list | It is lost with an emptied host, which is one of the cases to recover from |
| The first commit's hash | A laptop can't check it from the manifest alone, and older invitations don't have it |
| **The first 6 bytes of an identity never change** | It can't tell a later identity from an earlier one, which a restored backup has |

The last needs no new field, and works for invitations that were already sent. For its gap I first thought of a counter in the identity, but two recoveries from one backup
would get the same number. The floor already answers the real question. A recovery leaps 1,000 epochs over every file that it finds, so a host whose floor is above the last epoch
that a laptop read has been recovered since, and none of that laptop's old files can be named again. Otherwise the laptop is told to recover, as before.

## Cleanup

No host offers a delete that is conditional on another file, so the check and the delete can't be one step. Keeping every file that was ever named would close the gap, but
would keep each snapshot for good, at up to 256 MiB.

So cleanup checks the log before each 32 deletes. That adds one conditional read to 32 requests. The likelier path turned out to be the retries: a host is taken down to be restored, and a delete
that is retried for a minute goes through when it comes back. Each 32 therefore get 5 s, and then a new check.

What remains is a delete that is on its way during the whole of a restore. It can take an old snapshot, which costs a clone only time, or a file that a repair had replaced. `remote recover` is the next step
after any restore, and finds that.
