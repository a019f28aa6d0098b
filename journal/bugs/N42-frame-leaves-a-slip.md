# N42: a data frame that took back a slip left it in the table

**Found by** the tester of clients and connectors, a model. 0.3.0 had it. A script wrote 100 in the wrong row, put that cell back, and wrote again against the same base. Both rows then had 100.

**Cause.** An import looked for edits that a file lacks only if the file might be an export. JSON Lines with a named revision is none.

**Fix.** It also looks among this laptop's imports that named the same commit, and asks. The examples for R and Python pass an answer on. Another laptop's import is not asked about, since a colleague's frame is no earlier save of this one.

**What failed.** The first try also asked about a second batch of new rows, as if it corrected the keys of the first. Such rows now count only if the import deletes.

**Test.** `clients/frame-that-takes-back-a-slip-leaves-it` and `clients/batches-against-one-base-go-in`.

**Cost.** Two scripts on one laptop that write the same rows and columns against one base need `--same-as none`, or a commit and a new read between them.
