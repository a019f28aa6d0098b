# V13

The known issues said: "After joining from a stick that is older than the invitation, each commit warns falsely that it will wait."

[The account of Cav18](Cav18-used-invitation-admitted-its-finder.md) has its finder, cause, fix, test and cost.
