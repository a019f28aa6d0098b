# H49: an emptied home became a carrier for good

- **Found by** the tester of the fixes of the home and recovery, a model.
- **How it showed.** A laptop that had never reached the home, and had another path to it, was the first to sync after it was emptied. The office's `sync`, `remote recover` and `remote home --force` were all refused.
- **Cause.** That laptop can't tell an empty host from a new stick, and the office can't tell the result from a stick in the home's place.
- **Fix.** A curator's `remote home NAME --force` takes such a host for a new one, and moves the home to it. The refusals say so.
- **Tests.** `emptied-home-at-second-address-becomes-a-carrier`.
- **Cost.** It takes a curator's command. If the carrier has work that a rule would hold, she must empty it or name another host.

Letting `remote recover` take the host was weighed. It would make a home of any stick that gets the home's drive letter.
