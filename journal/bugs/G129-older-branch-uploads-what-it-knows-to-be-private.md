# G129

The known issues said: "A side branch uploads plain values that were committed before the laptop heard that their column is private."

[The account of Cav57](Cav57-late-values-sent-in-the-clear.md) has its finder, cause, fix, test and cost.
