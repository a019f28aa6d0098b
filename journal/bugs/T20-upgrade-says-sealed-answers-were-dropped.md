# T20

The known issues said: "The upgrade says that edits were dropped if an open review has sealed a value."

[The account of T19](T19-upgrade-drops-answers-that-fit.md) has its finder, cause, fix, test and cost.
