# Cav57 and G129: values were sent in the clear after their column had become private

[A later fix](../late-values.md) has ended Cav57. The first one, 165064d0 with a219e719, is below. It was taken out again, for the reasons in the last parts.

- **Found by** the testers of the guards and of their fixes, both models.
- **How it showed.** A laptop committed a value, and a curator had made its column private meanwhile. The sync uploaded it, even from a side branch of a laptop that knew.
- **Cause.** Only a commit was checked, and a sync uploads before it fetches.
- **Fix.** The manifest has a digest of the private columns of `main`. A laptop that finds a new one fetches first. Every sync and push then writes its unsent commits again, with the new values sealed in their tables, downloads and notes.
- **Tests.** `TestLateValuesAreSealedOnEveryRoad`, `older-branch-uploads-what-it-knows-to-be-private`, `sealed-commit-and-its-backup-count-once`, and the four scripts `late-*` in promises/guards.
- **Cost.** 18 bytes in the manifest, and one more read for each push. After a change to the private columns, each laptop's next sync catches up before it saves. Each rewritten commit is compared with its new parent, so the time grows with commits times sealed rows. That was not measured.

## Options

| option | result |
| --- | --- |
| Fetch before every upload. | Not built. A laptop that is far behind on a poor link would never save. |
| Fetch first if the laptop knows of a group. | Not built. A curator often makes the group and the column in one sitting. |
| Put the commits on top of the sealing. | Not built. They would claim to have seen work that they had not, and a clash would stop the save. |
| Keep the parents and the definitions, and seal only the cells. | Taken. |

A sealed cell in a `REAL` column first read as damage, and a sum passed it over. So a branch's head may be sent with one only where the host merges it with the private column. Otherwise the sync refuses until that has been merged.

A backup of the folder still has the first commits, and may send them too. So the new ones disown their additions, as a copied folder does, and such a count clashes where it could have doubled.

## Why it was taken out

A tester of the fixes, a model, found eight bugs that it had bred, and six gave wrong values. That is worse than the leak. They have two causes, and a new try must end both.

- Sealed cells stood in columns that were still declared plain. So a sealing that was rejected or reverted left sealed text on `main` (G156, G157). Sums and comparisons on older branches were wrong (G151, G152, G159), and a sealing that waited stopped a member's sync (G158).
- A rewritten commit didn't name the one that it replaced. So a backup of the laptop landed that again over later work (G150), and an export lost its base (G160).

Their scripts pass now, and stay as guards. The fix also missed a commit whose upload had begun before its column was private, which is G141.

G140, G141 and a deleted submission in an unsent download (G130's remainder) were gaps of that fix, and without it are only cases of Cav57. Their scripts are `restored-folder-sends-a-late-value`, `retry-of-a-begun-upload-sends-a-late-value` and `deleted-submission-leaks-in-an-unsent-download`.

## A smaller try

A commit's hash covers its plain value. So a sync can send that commit, send another in its place, or send nothing. The second is the fix above, and G150 and G160 follow from any new hash that doesn't name the old one.

The third was built as a trial: every sync fetched first, and then made [G129's refusal](G129-older-branch-uploads-what-it-knows-to-be-private.md). `late-value-is-uploaded-in-the-clear` passed. But a member who came back from the field could save nothing until she had run `undo` and `ALTER TABLE`, and the scripts of G150, G152, G159 and G160 no longer passed. Her work would stay on one laptop, so it was not kept.
