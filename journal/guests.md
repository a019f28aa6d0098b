# A writer that keeps losing becomes a guest

Every change of the manifest but a sync of `main` goes through `Client.Amend`: pushes, tags, side branches, cleanup and recovery. Each plans its record anew from the manifest that it replaces, so nobody else can make its swap.

The rule is in that one place. After three losses and 10 s, the writer posts an empty file in the inbox. The next sync that swaps, and has listed the inbox, names it as the lander with a mark that gives it 6 s. All others already wait for a lander. Its swap clears the name. After five minutes of losses it gives up, and says why.

These options were weighed, and none of them was built:

- A ticket that carries the move would serve pushes alone, and the lander would have to judge them.
- A file that every writer looks for before it swaps would also stop laptops that never list the inbox. But it would cost each sync a request, and often a round trip.
- A bound alone ends the silence, but the work is still not saved.

A laptop lists the inbox only once it has met a rival. So writers that never meet each other, or that only push, see no guest. A link with a round trip over about 2 s may also miss its 6 s. At 3.5 s a tester saw it keep the others waiting in vain, so from 3 s on it no longer asks. All these end at the bound. Beside two busy colleagues, a side branch was saved after 60 s with a round trip of 2.5 s. With one of 4 s it exited 5 after 339 s, and said why.
