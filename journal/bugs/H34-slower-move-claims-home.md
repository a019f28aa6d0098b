# H34: the slower of two moves said that its host was the home

- **Found by** the tester of the fixes of moves and recovery, a model.
- **How it showed.** It exited 0, and every host then refused that laptop.
- **Cause.** It tried again without asking whether the old host was still the home.
- **Fix.** It stops once the old host has a later naming, and says where the home is.
- **Tests.** `slower-of-two-moves-says-it-is-home`.
- **Cost.** None.
