# O38: a curator's revoked laptop could convert the home

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Its sync shut out every laptop that had 0.3.0.
- **Cause.** The check went by the author's address alone.
- **Fix.** A laptop whose key is revoked, or is somebody else's, can't convert it. One whose key is not listed still can, since a curator who has lost her key gets back in only through the home.
- **Tests.** `revoked-curator-converts-the-home`.
- **Cost.** None.
