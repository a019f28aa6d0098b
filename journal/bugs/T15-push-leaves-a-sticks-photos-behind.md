# T15

The known issues said: "`pull` from a stick and `push` take a crewmate's rows home without their photos."

[The account of T12](T12-sticks-photos-stay-behind.md) has its finder, cause, fix, test and cost.
