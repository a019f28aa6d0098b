# O29: after a move, another curator's invitations named the old host

- **Found by** the tester of the fixes of guards, members and photos, a model.
- **How it showed.** Her laptop knew that origin was a carrier, and had no remote for the new home.
- **Cause.** `invite` fell back on origin.
- **Fix.** It refuses a carrier unless the curator names the remote or the address.
- **Tests.** `other-curators-invitation-names-old-host`.
- **Cost.** A curator whose only remote is a stick must pass `--remote`.
