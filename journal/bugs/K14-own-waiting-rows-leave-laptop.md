# K14: a laptop's own waiting rows left its tables

- **Found by** the simulation, in seed 606, after other fixes had changed what the seeds play.
- **How it showed.** A laptop's branch had moved on to a colleague's merge, which had its own edits as the second parent. All of that waited at home. The sync said "up to date, without the decisions that wait", and the edits were gone from the laptop's tables. They were safe on the review branch.
- **Cause.** A laptop that has only made decisions goes on without them. That was judged by first parents alone.
- **Fix.** It stays where it is if an edit of its own author's waits, and its branch has a colleague's merge that waits. We first stayed for any such edit, which also caught a curator's merge of her own side branch.
- **Test.** `own-waiting-rows-leave-the-laptop`.
- **Cost.** None.
