# T91: a repeated removal of a reader sent nothing

- **Found by** a tester of the fixes, a model.
- **How it showed.** The first `readers remove` was committed offline. The second said that she was no reader, and she went on reading later values.
- **Cause.** As in T66, it looked only at the laptop's own list, and failed before the step that sends.
- **Fix.** Removing a reader or a spare that the survey's `main` still lists is no error, so the command goes on to send.
- **Tests.** `repeated-removal-of-a-reader-sends-nothing`.
- **Cost.** Such a command now exits 0.
