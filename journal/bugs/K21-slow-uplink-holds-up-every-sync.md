# K21: a lander with a slow uplink held up every sync while it uploaded a hold

- **Found by** the tester of the core, a model.
- **How it showed.** A one-row sync stayed queued while the lander uploaded the split of somebody's 40,000 clashing rows.
- **Cause.** Only waits for downloads counted towards handing over.
- **Fix.** The upload of a batch counts too, after 5 s.
- **Tests.** `lander-with-slow-uplink-stops-every-sync`.
- **Cost.** An upload that is given up is wasted. That was not measured.

The first version treated an upload just like a download. But a download goes on after the turn, and an upload doesn't, so two slow laptops would have handed the work to and fro for ever. A sync that has given one up now allows the next eight times as long.
