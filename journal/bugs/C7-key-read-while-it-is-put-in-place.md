# C7: CI failed under Wine, on a real race

**Found by** a run of CI on a busy machine. One program read the signing key while another put it in place, and got a sharing violation.

**Cause.** The settings were read with `os.ReadFile`. The store's own way to open a file shares it with a rename, and tries again while it is busy.

**Fix.** The settings are read in that way too. We went through every other direct use of the `os` package's files. They read a user's own input or credentials, or the shell's history, whose loss is no error.

**Test.** `TestProgramsThatStartAtOnceShareOneKey`, under Wine. It showed the race only now and then.

**Cost.** None.
