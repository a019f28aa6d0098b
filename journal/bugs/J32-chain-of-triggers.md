# J32: a refresh fired a chain of triggers

This was left of [J15](J15-refresh-fires-a-trigger.md), whose account covers it.
