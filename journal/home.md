# One home, and carriers

This replaces "One commit, two shared branches" in held-rows.md.

## Problem

The commit H, which puts held rows back, is an ordinary undoing. Where it was made it means "not yet". Wherever else it is merged it means "take these away".
At e862b83 every shared branch of every host could make one. Two scripts showed what follows:

- A laptop that edited nothing synced with the bucket, a stick and the bucket again. The stick's H deleted a colleague's saved rows for everyone.
- Merging a second shared branch took a landed count from 5 to 0, or to 10.

The earlier cure, to split work on one branch at a time, knew only of one host.

## Decision

Only `main` on one host splits work, and only that host applies rules. The survey records which host that is. Every other is a carrier.

That leaves three questions.

### Which host is the home?

| way to tell | why not, or why |
| --- | --- |
| the remote that is named `origin` | A laptop that was cloned from a stick calls the stick that |
| the identity in the manifest | A copy of the home's files has it too |
| the address | One share or one bucket has several |
| **the identity, and either the address or what the host says of a marker file** | Chosen. A bucket gives a copy a new time, and a file system gives it a new number. It costs one listing for each new address |

The stand-in host kept its files' times when its folder was copied, so a copy passed for the home. It now gives them the time of the copy, as a bucket does (2294651).
docs/hosts.md lists the cases that are still taken wrongly. All but a copy of a server's whole disk err towards "not yet in the survey".

### How does a crew's work get home?

A laptop that has synced with the stick has the whole crew's week in its branch. As one entry, `most-rows` would add up everybody's deletions, and every clash would wait under the name of whoever went to town.
So a carrier's log lists the tips that it took in, and each goes home as an entry of its own, oldest first. Each waits for the verdict on the one before, so the trip's sync is slower to say `saved`.

A recovery had the same fault. A laptop put back all that a restored home had lost as one entry, and the rules held work that had landed sync by sync. Such an entry now says that it has been judged (2294651).

### When did work land?

A date used to go by commits' times, so a past date changed its answer whenever old commits were synced. Each record that moves a shared branch now has a time.

That was first the host's clock, as read from its `Date` header. The outside check then found work on `main` up to a second before anybody had sent it, since the header is rounded down.
The record now takes the laptop's clock, held to the span that the host's answer allows.

## What playing it found

The outside check and the simulation were made to play carriers, a second branch and rules: see ledger.md. These faults were in what carriers had made common.

- A crew member's pull that settled any clash made every table suspect that both sides had changed. A curator's rows there were then held by a rule. A merge now counts only for what its author wrote in it.
- A curator's review vouched for all ancestors of its later parents, also those that the curator had only pulled from a stick. It now vouches for what it brings.
- Merging `main` into another branch was judged anew, though all of it had passed the rules once.
- Two laptops that disagreed about one waiting row had all their changes to its table held, new rows too.
- A sync that had carried work, and lost the host before it caught up, exited 3 without saying what waited.
