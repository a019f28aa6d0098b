# Regions: proving names through the exchange

## The problem

A commit that the exchange translates has other parents and so another hash, and its author's signature no longer fits. Regions were therefore refused wherever names were proved, which is every survey that invites. Two more holes were found by reading the code. `Graph.Write` noted each translated commit as derived, so the rule of names passed all of a region's work unseen on the exchange's own laptop. And the exchange believed every commit that claimed to be lifted or lowered, so one forged commit could make any work pass for exchanged.

## Who judges the author

| option | why or why not |
| --- | --- |
| The exchange judges each original, and signs only those that pass. | This was the plan. It needs a second gate, with its own handling of joins in the same round. A doubted commit has no signature, so its review could not say "from a laptop that is revoked", and `members` could show no key to admit. |
| The verdict is a field of the lifted commit. | Two exchanges that have heard of different revocations would write different commits for one original, and it would count twice. |
| The original's chunk and signature travel along. | Nobody could check that the translation has the original's edits without the region's log. |
| **The exchange signs a fact: this key made the original.** | Chosen. `Prover.By` answers from that relay, so the gate, joins, the audit, the census, `blame` and the marks of revoked work all stay as they were. It gives a curator no new power, since she can admit any laptop under any name. |

A region's splits, and merges made on its sticks, have no author. The exchange makes each again in the region, and says in the relay whether it came out alike. A member's signature does not excuse one, since it could otherwise carry any rows. The merge of a region's own lander is not made again if a member signed it: the whole takes nothing from it.

An image has exactly the whole's rows, so its relay vouches for all beneath it, and ends the region's warnings about that. Otherwise only a curator with a copy of each region could end them.

## Which claims are believed

The first idea was to keep a list of everybody who had ever been a curator, so that an earlier exchange's work would still count. It has no sound source, since forged changes of the rules are in the history too. Instead:

- The receipt is the image of the whole's newest version that is signed by a curator of that very version. A change of curators or of their keys goes to every region, so the true newest image always qualifies. The images under it are believed, unless they have gone up as work.
- A lifted commit counts if a present curator signed it. Any other counts if its original is under the receipt, where it can hide nothing, or if lifting the original again gives the same hash.

A region can't check a curator whom it has not heard of, since the commit that admits her is signed only by her own exchange. Sending the admitting commit along as proof would leak its message and other edits. So the exchange refuses that region, and names a laptop that it knows. A join needs no such step, since the invitation's signature is in its row.

## Whose keys a region has

Sorting the members row by row failed on paper for a transfer: the same laptop would join the new region under a key that the whole already lists, and wait for ever. So all of a person's rows go to each region that she has been let into. The region is written after the row's kind, since the table's columns are fixed.

## What failed on the way

- The second commit of a split passes if it has its work's tables, which was tested by their hashes. A lifted commit names none, so every hold that a region had made was left waiting as unsigned. The two are now compared row by row.
- Of two images of one version, the first was believed. `verify --regions` then missed a forged one where names are trusted. The later now counts.

## How it is checked

With names proved and a key for each person, the stories and random days end as on full copies, with no warning on any laptop, also after all merges have been made again. Eight forgeries each leave one member's addition counted once at both levels.
