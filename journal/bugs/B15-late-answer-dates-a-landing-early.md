# B15: a late answer dated a landing too early

A tester of the fixes, a model, found it before any release. It came from a fix of [B14](B14-fast-clock-dates-a-landing-ahead.md), which has been taken out. Its script is `late-answer-dates-a-landing-too-early`.
