# H36: a sync advised a recovery that was refused

- **Found by** the tester of the fixes of moves and recovery, a model.
- **How it showed.** It happened with a stick that had been wiped, and filled by somebody else.
- **Cause.** O15's fix refused any other carrier in a remote's place.
- **Fix.** It is refused only in the place of a home, present or former.
- **Tests.** `refilled-stick-advises-refused-recovery`.
- **Cost.** None.
