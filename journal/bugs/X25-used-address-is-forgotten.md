# X25

The known issues said: "An address that a laptop has used is refused once it has used another."

[The account of ]() has its finder, cause, fix, test and cost.
