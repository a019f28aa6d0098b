# I26: a look-alike name passed, and a false name became a proved one

- **Found by** the tester of the guards, a model.
- **How it showed.** Ana's work landed as "CarIa", with a capital I. A laptop that had synced as Ben while names were trusted was admitted as his by the first invitation.
- **Cause and fix of the first.** Names were compared without case and accents, but by their letters. They are now also compared by their shapes, for the Latin, Cyrillic and Greek letters that look alike. Commits before format 6 are not, since they have landed.
- **Test.** `member-signs-with-a-curators-name`.

## The second

`false-name-becomes-a-proved-one` shows it. The true Ben's laptop and an impostor's leave the same history: one key that has signed under one name. So no rule can admit the one and not the other.

Admitting nobody was tried, and passed the script. But a survey's first invitation then held the true Ben's next sync, as it would that of everybody who had cloned it. The curator would answer with `members admit --all`, which admits the same keys. So that was not kept in 0.6.0. [It is now](../trust-by-a-word.md), since a person then sees the names first.
