# G121: after a lost laptop, the reader who was added again read nothing new

- **Found by** the tester of the guards, a model.
- **How it showed.** The only curator joined with the spare, revoked her old laptop and added herself. Every later value was NULL.
- **Cause.** The revocation's new key went to the spare alone, and an addition needed just one of the keys.
- **Fix.** An addition needs the newest key, and otherwise asks for the spare. If the spare that is given lacks it too, the addition starts a new one.
- **Tests.** `reader-added-after-a-lost-laptop-reads-nothing-new`.
- **Cost.** None.
