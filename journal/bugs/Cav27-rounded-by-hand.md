# Cav27: a real that was rounded by hand was no edit

It is the same bug as [I4](I4-typed-whole-minute.md), which has the account.
