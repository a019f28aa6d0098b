# V12

The known issues said: "A used invitation joins a second laptop with no warning."

[The account of Cav18](Cav18-used-invitation-admitted-its-finder.md) has its finder, cause, fix, test and cost.
