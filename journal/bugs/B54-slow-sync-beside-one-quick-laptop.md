# B54: a slow sync was never saved beside one quick laptop (open)

**Found by** the tester of the record of requests, a model.

**How it showed.** Ben synced every second. Ana, with a round trip of 2 s, lost every swap for as long as he went on.

**Cause.** A laptop listed the inbox only once it had met a rival. Ben won every race, and so never saw her ticket.

**Tried.** A sync or a push on a busy host ends by listing the inbox, and makes one more swap for whoever waits there. That saves Ana. But it changes the simulation's timing, and seed 1041 then meets G60, which is open, in a form that the simulation doesn't allow for. So it is not in yet.

**Test.** `slow-sync-of-main-is-never-saved-beside-one-quick-laptop`, which is expected to fail.
