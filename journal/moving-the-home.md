# Moving the home: copy first, and name last

A move used to copy the refs, tell the laptop, tell the hosts, and then copy whatever had come meanwhile. Each gap between those steps lost something or made two homes.

Now one swap decides the move, and everything that must survive comes before it. docs/inside/protocol.md lists the steps.

- **The old home's swap is conditional on the generation that was copied.** So nothing has to be mended afterwards. The cost is that a home which gets work all the time can't be moved: the command gives up after 12 more tries.
- **The new host applies the rules before it is the home.** Otherwise a sync there, between the check and the naming, would become the survey's unjudged. It needs no new field. The host takes the home's identity as a former one, and every host with that identity applies the rules. If the move is abandoned, that carrier goes on applying them.
- **Photos that can't be copied are called lost.** They were first all copied after the naming, which [T4](bugs/T4-old-home-closed-before-the-photos.md) undid. The log's entries for lost files already make `verify --remote` name them and make laptops send them.
- **A forced move refuses a carrier with work that a rule would hold.** Taking its branches back was considered, and dropped: refs only move forward, and the crew's laptops rely on that. An empty host can be named instead.

A naming is not signed. A revoked curator whose laptop can't reach the home, and has not heard of the revocation, can still force a move.
