# H45: cleanup deleted what a recovery had rescued

- **Found by** the tester of the core, a model.
- **How it showed.** The laptop that recovered a lost log never synced. Saved work that only it had fetched was then on no host.
- **Cause.** The new log kept only the packs with commits which that laptop lacked.
- **Fix.** It keeps every record and pack that was found. Those which the laptop has are named where they are, and not copied, so any later recovery can rescue them.
- **Tests.** `cleanup-deletes-what-a-recovery-rescued`.
- **Cost.** After a lost log the host keeps the old packs for good, beside what is put back, so it may take twice the space. Each later recovery or move reads them. Not measured.
