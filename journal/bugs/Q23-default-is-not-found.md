# Q23: a default was not found by its own value

A tester of the fixes, a model, found it. It has the two causes of [Q6](Q6-written-value-is-not-found.md), and the same fix for a real. A text is now refused as the default of a `BLOB` too. A stored schema that has one is written with a `CAST`, so that its dump still loads. The test is `default-is-not-found-by-its-own-value`.
