# G30: keys could still be attached in another form

- **Found by** a model that followed a tester's lead.
- **How it showed.** `attach()` took an invitation whose members had been sorted, which `join` accepts, and a hard link to the laptop's signing key.
- **Cause.** An invitation was known by its first member, and a setting by its path.
- **Fix.** The invitation's mark counts anywhere in a file's first 64 KiB, which is the most that an invitation has. A small file with the very bytes of one of the user's settings is refused too.
- **Test.** `keys-attached-in-another-form`.
- **Cost.** Attaching a small JSON file reads the user's settings. Not measured.
