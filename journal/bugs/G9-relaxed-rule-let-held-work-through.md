# G9: a relaxed rule let held work land

The first pass of testers, all models, found five ways. Once a lock was lifted, or names were trusted again, the next sync of the held work landed with no curator. So did a `push`.

Only a review read what a split had recorded. The lander and `push` asked today's rules, and work that waits whole records nothing.

All three now ask `Splitter.Breaches`. What a split records goes on holding its rows until a review takes them in. Work that waits whole is judged by every version of the rules since its base, each with today's members, so that admitting a laptop still lets its work land.

A mark in the branch's name, or a commit on top of the work, would record the hold exactly. Both change what users and scripts see of a branch that waits, and neither covers one that 0.3.0 made.

The five `relaxed-*.sh` in `testdata/faults/guards` show it, and so do the two in `testdata/faults/reviews`.

It has one cost in availability. Work that waits whole for a clash also needs a curator if a rule that was lifted while its laptop was away would have held it. Time was not measured.
