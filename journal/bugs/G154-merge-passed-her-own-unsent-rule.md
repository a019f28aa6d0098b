# G154: a curator's merge passed her own unsent approval or lock

[The account of G153](G153-merge-accepted-what-it-never-asked-about.md) has its finder, cause, fix, tests and cost.
