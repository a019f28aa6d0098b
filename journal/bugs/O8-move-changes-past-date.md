# O8: a move changed what a past date gives

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Work that landed on the 8th showed on the 4th.
- **Cause.** The new log had no landing times, so commits' own times were used.
- **Fix.** A laptop keeps the home's list of landings across a recovery, and its sync tells the new log of those that it lacks. A move passes on the old home's list, and voids the new host's own. A date is looked up in the list with those in their places.
- **Tests.** `moved-home-changes-past-date`.
- **Cost.** About 50 bytes of log for each past landing, and one more swap. Not measured.
