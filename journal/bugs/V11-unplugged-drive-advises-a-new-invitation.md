# V11: joining without the drive advised a new invitation

**Found by** a tester of the page, a model.

**How it showed.** The home's drive was unplugged, and the message said to ask for a new invitation.

**Cause.** An absent folder and an emptied bucket had one message.

**Fix.** For a folder, the message says to connect the drive and use the invitation again.

**Test.** internal/cli/testdata/join.txt.

**Cost.** None.
