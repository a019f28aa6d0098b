# The long checks before 0.5.0

## The question for real power cuts

Real cuts were last made [before 0.4.0](cleanup.md#what-the-crash-tests-found). Since then a laptop stores leaves as patches, cleanup copies them in stretches, a clone goes on where it stopped, and SQLite writes a linked file beside the store.
Does a real file system that drops its unsynced writes lose anything that one of those reported as done, or leave it half there?

One machine can't say. A killed process leaves its writes in the kernel's cache, and SQLite doesn't write through the simulated disk. A few virtual machines of one core are enough, each with its own laptops and host.
