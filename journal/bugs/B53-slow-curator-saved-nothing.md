# B53: a slow curator saved nothing while a host key was due

**Found by** the tester of the record of requests, a model.

**How it showed.** With a round trip of 3.1 s and two busy colleagues, the office lost every swap for its new key, and its rows waited behind that.

**Cause.** Every [guest](../guests.md) got 6 s, so a writer that needed more didn't ask.

**Fix.** A guest's offer says how much more it needs, and the manifest passes that on: five round trips, and at most 30 s. A sync whose ticket has been passed over now waits for a guest too. A writer asks after 10 s of losses, however few they were. Sending the rows first was no option, since the revoked laptop could read them.

**Test.** `slow-curator-saves-nothing-while-a-host-key-is-due`, and the policy's script `slow_guest.txt`.

**Cost.** If a slow guest's lid is closed just as it is named, others wait for up to 30 s. A link with a round trip of 15 s or more still ends at the bound of five minutes.
