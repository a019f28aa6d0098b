# K23: a sync that carried or put back work stayed the lander, and didn't save its own

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Ana came to town with the stick's work while three colleagues kept syncing. She landed the first carried sync, and then theirs, for as long as they went on. The rest of the crew's work and her own were not saved. The first sync after a recovery did the same.
- **Cause.** Each carried or lost tip has a run of the driver to itself. A lander leaves only when the inbox is empty, or after two minutes if another laptop offers.
- **Fix.** Such a run is an errand. Its lander leaves as soon as its own entry has a verdict, with or without a successor, and it never offers to take over once it has enough.
- **Tests.** `hosts/carrying-laptop-stays-lander-and-never-saves`, and the policy's script `errand.txt`.
- **Cost.** The colleagues who wait must find a new lander after each errand that led.
