# G120: a member landed a curator's trial branch

[G107](G107-edit-lands-with-its-approval.md) has the account.
