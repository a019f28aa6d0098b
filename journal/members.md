# Proving names

An author was only text. A field worker who set her address to the curator's passed every rule, and a lost laptop could be shut out only by changing everybody's bucket key.
A host runs no code of ours, and any laptop may be the lander. So an honest program can refuse, but a changed one can only be seen. [Members](../docs/members.md) lists both cases, and
`laptop/roster/members_test.go` and `members/audit/dishonest_test.go` try them.

The budget was 3% on a storm's bytes, and no noticeable delay in a catch-up of 1,000 syncs. The benchmarks of 0.4.0 (`git show 7b87ae2c:docs/benchmarks.md`) have the figures.

## Where a signature goes

Only the last of these was built. The others were dropped by reasoning.

| option | why not |
| --- | --- |
| In every commit | A backlog has about six commits in 5.9 KB, and a signature is 64 bytes that don't compress. We estimated 10% |
| In a further commit that seals the backlog | It would move the head at each sync, and show in `log` and `undo` |
| In the log's record, or the queue's ticket | Joined files, carriers and a recovery would each have to carry it along |
| In a chunk of its own, beside the commit | Chosen. Packs, joined files and sticks already move chunks |

One signature covers a run of up to 32 commits, and leaves out its key if the survey lists that. It is made when the commit is. Signing at the sync would be simpler, but a laptop that has taken
a forged commit in its own name from a stick would then sign that too.

The price of a chunk that nothing refers to is that whoever joins files can leave it out. That makes a false warning, and proves no false name.

## Invitations

We considered a certificate that the curator signs, which needs no sync before it is used. But "works once" and "revoked" both need a row that all can see. So the invitation is that row, and `invite` syncs it.
The laptop's own row goes in a commit of its own before its first work. One who only reads then has nothing to send, and the lander can let that commit through without judging rows.

## What every laptop checks

Making every lander's merge again would cost each laptop what all landers spent. So a sync checks signatures, and compares the two small tables of rules and members from one landing to the next.
It compares their states and not the commits' edits, since a false merge has no edit to blame. Only the merge of a lander who is no member is made again. `verify --merges` does the rest.

A laptop that finds something takes it all the same, and warns. Refusing would split the survey between those who checked and those who cloned later.

Checking 1,000 syncs, or 6,879 commits, took 0.3 to 0.43 s of CPU on a busy machine. About 56% of that was Ed25519, at 54 µs a signature. The check now runs while the rest downloads.

## The way back

At first `members reclaim` needed only a bucket key that may delete, and every laptop warned of it. On a folder that key is everybody's, so a second login made anybody the curator.

| option | why not, or why |
| --- | --- |
| Only a spare invitation, or a recovery code | It stays, as the quick way. But a curator who kept it on the lost laptop has no way back |
| A claim that counts after two weeks, unless a curator objects | A folder's clock is the claimant's own, and a curator can be in the field for longer |
| Move the survey to a new host, and invite everybody again | Safe, but 1,200 people must act, and all photos must be copied |
| **Several members sign that the new laptop is hers** | Chosen. It needs nothing beforehand, every laptop can check it, and the log names who vouched |

Only the first and the last were built. One voucher is never enough, so a survey of two people has only the spare.
A claim that was vouched for is final. If the old laptop could object, so could its thief.

## What went wrong

- **A revocation waited with the forgery that it was meant to stop.** The curator had taken forged work from a stick, and revoked its maker on top of that. Her whole backlog waited, and rejecting it dropped the revocation.
  A revocation is now committed on the last commit that `main` has, and lands by itself. Her other work still waits with the forgery.
- **Reclaiming ended all warnings**, also those that the curator had not dealt with. Only `members settle` does that now.
- **"Curator, Carla" passed beside "Carla Curator".** Names are now compared by their words too.
- **The commit that reclaims a survey left its key out of its signature**, since its own tables list that key. Nobody else's did yet.
- **We took it that nothing overwrites a file outside the queue.** The fleet tool did, with its cached manifest, and write-once uploads dropped that without an error. It now swaps.
- **We meant to test the write-once policy on MinIO.** Its release of 2025-01-20 rejects the condition key `s3:if-none-match`. So `bucket serve --write-once` stands in, and the policy has not been run on AWS.

## What the simulation found

The simulation at first ran unsigned. It now plays every seventh seed with names proved. All its laptops are honest, so no sync may wait for a name, and no laptop may warn.
Most seeds with a second branch or a curator failed at first. These were the program's faults:

- **Somebody who worked only on another branch waited from their second sync on.** Their laptop was listed there, and only `main`'s members counted. A laptop that a branch lists now counts there, if an invitation that is unused on `main` vouches for it.
- **A lander that had sent no work yet made everybody warn**, if it split another's sync. Its split now passes if it only puts rows back. Making the split again was the other option, but that depends on the program's version and on what else waited then.
- **The merge that joins a backlog to its held rows was taken for forged** by whoever judged it later. So was the merge of a lander on a stick whom `main` didn't list. Both now pass if they come out alike when made again.
- **Work that `main` had held or rejected passed every rule on another branch**, since it was among `main`'s ancestors.
- **A review of another branch went by that branch's own members**, which may lack a revocation.
- **Rejecting somebody's first sync turned down their joining too**, so the work that they had done meanwhile waited as a stranger's. That commit now still counts.
