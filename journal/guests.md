# A writer that keeps losing becomes a guest

Every change of the manifest but a sync of `main` goes through `Client.Amend`: pushes, tags, side branches, cleanup and recovery. Each plans its record anew from the manifest that it replaces, so nobody else can make its swap.

The rule is in that one place. After 10 s of losses, the writer posts an empty file in the inbox. The next sync that swaps, and has listed the inbox, names it as the lander with a mark that gives it 6 s, or five of its round trips up to 30 s. All others already wait for a lander. Its swap clears the name. After five minutes of losses it gives up, and says why.

These options were weighed, and none of them was built:

- A ticket that carries the move would serve pushes alone, and the lander would have to judge them.
- A file that every writer looks for before it swaps would also stop laptops that never list the inbox. But it would cost each sync a request, and often a round trip.
- A bound alone ends the silence, but the work is still not saved.

At first a laptop listed the inbox only once it had met a rival, and every guest got 6 s. Beside two busy colleagues, a side branch was then saved after 60 s with a round trip of 2.5 s, and exited 5 after 339 s with one of 4 s. [B54](bugs/B54-slow-sync-beside-one-quick-laptop.md) and [B53](bugs/B53-slow-curator-saved-nothing.md) ended those two limits. From a round trip of 15 s on a writer doesn't ask, since it would keep the others waiting in vain.
