# O5: a killed move left photos behind in silence

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The new home lacked photos, and its check said `ok`.
- **Cause.** Nothing recorded that they were still to be copied.
- **Fix.** Before the naming, the new host's log calls lost every file that the old home had or had lost. A sync with a former home also carries the files that the new one lacks.
- **Tests.** `cut-move-leaves-photos-and-verify-says-ok`.
- **Cost.** During the copying, a photo that has not come yet is called lost.

[Moving the home](../moving-the-home.md) has the design.
