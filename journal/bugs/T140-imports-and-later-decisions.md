# T140 to T145, T152 and T153: imports, and what is decided about them later

The tester of the operator's tools, a model, found them. Each script is in `testdata/faults/promises/merge`, and names its id.

**T141 and T142.** A keyed export or a download was imported while its revert waited. It changed nothing but was recorded, so its rows never came again once the revert was accepted.

**T143 to T145.** A revert that was withdrawn, or turned down with `resolve --ours`, still counted as undoing its import.

**T140 and T152.** A rejected download's flags lived on, in a download that came before the decision, or if they had changed only a repeat.

**T153.** A rejected row whose key was corrected before its commit never came in again.
