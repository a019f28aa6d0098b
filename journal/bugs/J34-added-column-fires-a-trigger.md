# J34: a refresh that added a column fired a trigger

This was left of [J15](J15-refresh-fires-a-trigger.md), whose account covers it.
