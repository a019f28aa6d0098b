# G3: a home that was taken for a copy applied no rules

- **Found by** the first pass of testing, a model.
- **How it showed.** After a restore, a member at another address made herself the only curator.
- **Cause.** The rules applied only where the stamps showed the home, and a restore changes those.
- **Fix.** They apply, to syncs and pushes, on every host that has or had the home's identity. Only the home splits work.
- **Tests.** `home-taken-for-copy-applies-no-rules`.
- **Cost.** On a real copy, forbidden work now waits whole. A large sync of others' landed work may wait there needlessly under `most-rows`.
