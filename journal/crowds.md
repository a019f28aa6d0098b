# Crowds that join, leave and knock

Figures are single runs of real processes on a machine at a load of 45 to 75 on 32 cores.

## Many join at once

A join lists the new laptop on `main`, which uses its invitation up. That was a push, and pushes take turns. After three tries it fell back on a sync, which left a commit on the branch.

Now the same commit goes through the queue, and the laptop's branch moves only once it has landed. So a key that can only read still leaves nothing to send. Two laptops that use one invitation in the same second both get into the queue, and the second waits for review, as after a join from a stick.

A hundred laptops join on a round trip of 150 ms. Alone, a join takes 1.4 to 1.6 s. Waits are in seconds, as the median and the longest.

| | all at once | within a minute |
| --- | --- | --- |
| a push | 7.0, 11.4 | 5.3, 21.6 |
| a ticket, whose lander stays while others come | 3.7 and 4.2; 6.9 and 7.7 | 2.5, **61.5** |
| **a ticket, whose lander stays for 3 s** | 3.9, 5.8 | 2.7, 6.5 |

The aim was twice the time alone for the second column, which is just met. The second row kept one person's `join` running for the whole minute. A lander that leaves with its own verdict, as a carrier's does, made 302 swaps where the second row made 102.

The problem was first measured as 58 s, through a counting proxy in Python. Tickets took 14 and 18 s through that, so most of both figures is the proxy's.

## Many are revoked

Each revocation gave an encrypted host a new key, which is 384 kB among 3,000 members, and took 11 s on a field link. `members revoke --list` makes one commit, and so one key. Among 3,000 members it took 8.1 s for a thousand people, and 8.2 s for two.

A later sync revokes the keys that a revocation had not heard of, and finds the person in the commit's message. A list's message only counts them, since a thousand addresses would go to every region that it touches. Everybody whose rows it writes is then taken to be meant.

One unknown address stops the whole list. Passing it over would leave a mistyped leaver admitted.

## A host that takes no swap

Twenty laptops met 503 for every swap, and made 16,491 requests in 46 s. Most were listings, since a throttled candidate lists its rivals' tickets, and it tried again after a round trip.

A host that only spaces swaps out also answers 503, and there a quick retry is right. The two differ in that its manifest moves on. So a laptop pauses only once the same generation has been refused for 1.2 s.

| | requests |
| --- | --- |
| pauses of up to 4 s, and no listing meanwhile | 1,941 |
| **up to 5 s, reached sooner, and no look for its upload beside each poll** | 1,453 |

In the simulation all twenty are saved within 4.6 s of the host's return, and half within 1.9 s. A push pauses by the same rule. It used to take the refusals for a race, and to poll for an invitation as a guest.
