# Q13: a diff of an empty revision said that nothing changed

This has one cause with [Q12](Q12-empty-value-means-everything.md), whose account covers both.
