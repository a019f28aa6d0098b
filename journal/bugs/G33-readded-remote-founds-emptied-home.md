# G33: a remote that was added again founded an emptied home, past every rule

- **Found by** the tester of the core, a model.
- **How it showed.** A member removed her remote and added it again. Her sync was the first after a recovery, and her row of a locked table became `main`.
- **Cause.** The laptop looked for the home's last `main` only in what carriers had told it.
- **Fix.** That of [G32](G32-former-homes-work-founds-recovered-home.md). The record of a removed remote counts too, and a fetch keeps it for the next sync.
- **Tests.** `readded-remote-founds-emptied-home-unjudged` and `laptop-without-main-founds-recovered-home`.
- **Cost.** As for G32.
