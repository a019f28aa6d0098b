# K18: a slow lander held up every sync while it downloaded a push

- **Found by** the tester of the core, a model.
- **How it showed.** A small sync stayed queued until the lander had downloaded somebody's large side branch.
- **Cause.** Only a wait for the queue's entries counted towards handing over.
- **Fix.** Catching up with the log counts too, once the merger has begun.
- **Tests.** `slow-lander-behind-a-push-stops-every-sync`.
- **Cost.** A lander that is only slow to catch up hands over sooner. That was not measured.
