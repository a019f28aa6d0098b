# O63: a member who named a stick converted the real host, and made it a carrier

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** In a survey of 0.2.0, a member whose `origin` was the stick named that the home, and synced with the real host. Its rules then applied no more.
- **Cause.** Anybody may make a first naming, and a host that is taken for a carrier was converted with no curator. The message also suggested `origin`, whichever remote that was.
- **Fix.** While the home has not recorded its naming, an unnamed host with curators needs one of them to convert it. A folder is excepted if the named home is a bucket. The message suggests no remote.
- **Tests.** `member-who-names-stick-converts-and-demotes-home`.
- **Cost.** If a survey of 0.2.0 lives in a folder and has curators, a crew that upgrades in camp can't use its stick until a curator has synced with that, or one of them with the converted home.

A laptop can't tell that crew from the mistaken member, so it waits. The exception trusts a member who names a bucket though the real host is a folder.
