# D7: a copy in another Azure account was called the home

- **Found by** the tester who followed others' leads, a model.
- **How it showed.** A clone of the copy was told `home: true`.
- **Cause.** The address left out the account.
- **Fix.** The account is part of it.
- **Tests.** `copy-in-another-azure-account-is-called-home`, on a mock.
- **Cost.** A home that was named before is now known by its stamps, and not by its address.
