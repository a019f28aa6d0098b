# H19: a paused fetch made a sound photo lost

- **Found by** the first pass of testing, a model.
- **How it showed.** A laptop called a photo lost that the host had.
- **Cause.** A command from before a recovery saved its mirror over a newer one.
- **Fix.** A mirror is not saved over one whose identity it has never had.
- **Tests.** `paused-fetch-makes-sound-photo-lost`.
- **Cost.** None.
