# A manual for people who don't know the code

## The problem

The manual had been held to a word limit (d4d396b9 shortens it). It met the limit by packing its sentences, which made the reference too dense for anyone who didn't know the code.
At e862b83 one rule of the merge ended: "gives a child to the row whose key it took, the keys and the child are `delete` conflicts, unless the child can follow that row".

The limit was dropped, and most pages had been rewritten with examples before this check. But whoever knows the code can't tell whether a page is clear, since they fill its gaps from memory.

## The method

A model that had not seen the code first wrote down 30 questions, as the data manager of a survey of 1,200 people might ask them. Only then did it open the README, the changelog and `docs/`, and answer from those alone.
It tried 13 of its answers with the program, on folders as hosts. It opened no source file.

The scores are **model-labelled**, by that one model, and no person has tried the manual. The model read the users' pages from end to end, so "at once" means that one passage gave the whole answer. A person who skims may do worse.

## The scores

Of the 30 questions, 18 were answered at once, 10 only with effort, and 2 not at all or wrongly. These are the scores before the changes below. They were not taken again, since the model that rewrote a page can't judge it.

| | question | score | tried | what was wrong |
| --- | --- | --- | --- | --- |
| 1 | How do I install it on crews' Windows laptops without admin rights? | effort |  | `install.md` named a script, and not what staff do. Nothing says whether they need an administrator's rights |
| 2 | What do I need to host it, and how do I set the survey up from our existing spreadsheets? | at once |  |  |
| 3 | How do I enrol 1,200 people without doing each by hand? | at once | yes |  |
| 4 | Can I let crews edit observations but not the species list or the columns? | effort | yes | The answer was in the rules at the end of `review.md`. `members.md` began with two tables of attacks |
| 5 | Can I hide sensitive locations of rare species from some members? | effort |  | It had to be inferred from "every laptop holds all data" |
| 6 | Two people add to the same tally offline: do we get the sum? | at once | yes |  |
| 7 | How do I correct a miscounted tally, and what if two people make the same correction? | at once |  |  |
| 8 | A site code was mistyped: how do I correct the key, and what happens to samples entered offline under the old one? | effort | yes | `keys.md` had the rule. The setup guide's own table didn't cascade, and didn't say that this matters |
| 9 | Two crews create the same sample id offline: what happens? | effort | yes | Only `page.md` said how to keep both rows |
| 10 | Two people change the same cell: who wins, and is the crew blocked? | at once |  |  |
| 11 | How do I settle 500 clashes at once? | at once |  |  |
| 12 | Can crews edit in Excel and bring it back without overwriting others' work? | at once |  |  |
| 13 | Will Excel's mangling of dates and leading zeros get in? | at once | yes |  |
| 14 | How do I attach photos, how large may they be, and does every laptop get all? | at once |  |  |
| 15 | How do I sync a camp with no internet by USB stick? | at once |  |  |
| 16 | A laptop is stolen: what do I do, and what is lost? | at once | yes |  |
| 17 | I lose my own (admin) laptop: is the survey locked? | at once | yes |  |
| 18 | How do I back up, and restore if the host is lost? | failed | yes | Restoring was described, but never how to make or check a backup, nor how to restore at another address |
| 19 | How do I upgrade while some crews are away with the old version? | failed | yes | The steps were spread over the changelog's bold lines, in no order, and one of them didn't work |
| 20 | What will the bucket cost for a season? | at once |  |  |
| 21 | The connection or battery dies during a sync: what then? | at once |  |  |
| 22 | How do I undo one bad import from last week and keep later work? | effort | yes | `revert` was explained under counts, and nothing compared it with `undo` and `restore` |
| 23 | Who changed this value, when, and what was it before? | at once |  |  |
| 24 | Can I add or rename a column mid-season while crews are offline? | at once |  |  |
| 25 | Can I enforce valid ranges and species codes? | at once |  |  |
| 26 | How do I get the data into R, and cite a frozen version? | effort | yes | One sentence said "give it a tag", and another page that a tag must be pushed |
| 27 | How long does it take when all 1,200 sync in the same evening? | effort |  | The README had two waits and a percentile in one cell. The figure for 1,200 is only in the benchmarks |
| 28 | Can I purge personal data that was committed by mistake? | effort |  | One clause of the README's limits, with nothing on what to do |
| 29 | How can I see which crews have not synced? | at once | yes |  |
| 30 | Does the disk or the host fill up, and what upkeep must I do? | effort |  | Cleanup was explained with "epoch", "joined files", "journal" and "mirror" |

## What failed

Most of the trouble was not in single sentences. The pages followed the program's parts, and a task such as an upgrade or a correction crossed three or four of them. Trying the answers found more than reading did:

- **A second remote looked like a backup.** A clone of one had no tags, no review branches, and none of the photos that the home had. A copy of the host's files had all three.
- **The changelog's step for upgrading didn't work.** It said to have a curator sync. At fd1ebb7c, a curator's sync with nothing to send left the host in format 2, and upgraded laptops were still refused. A sync with a commit converted it.
- **`resolve --both` looked like the way to keep two samples with one label.** It settled nothing, and gave no reason. What works is to insert the second row under another key, and take `ours`.
- **`scripts/release` refused to run**, because the changelog's newest section was "Unreleased". `install.md` gave it as the way to get programs for staff, with no such condition.

## What changed

| option | why not, or why |
| --- | --- |
| One page of questions and answers | It would repeat facts from many pages, and fit just these 30 questions. Not written |
| Only unpack the dense sentences | That mends question 30, but no page had the answer to 18 |
| **A guide for each task that crosses pages, and unpack the sentences too** | Chosen (0cea6488) |

- There are three new guides: [corrections](../docs/guides/corrections.md), [backups](../docs/guides/backups.md) and [upgrading](../docs/guides/upgrading.md). The README lists the guides by task.
- `members.md` starts with who may do what, and has the attacks near its end.
- The README's figures have a column for each wait. `history.md` shows how to tag a version and export it.
- Dense passages were given an example or a definition in the setup guide, and in the pages on hosts, cleanup, counts, photos, files, programs, installing and the web page.

## Still unanswered

- Whether staff need an administrator's rights on Windows. The program has only been run under Wine.
- How to make 1,200 bucket keys. The guide leaves that to the cloud's own tools, and no cloud has been tried.
- Whether a copy that is made while people sync is always whole. The guide says to verify each copy.

## Cutting it, for 0.5.0

With no limit on words, each mended bug left its sentence in the manual. Without the benchmarks and the known issues, it grew to 60,200 words by `wc -w`. The page on counts had a table of nine reasons for which `add` is refused, though the program prints the reason itself.

| option | why not, or why |
| --- | --- |
| Pack the sentences | That had failed before, as above |
| Move the cases to an appendix | It would still need mending with every fix. The fault scripts have the cases, and are run |
| **State the rule, an example and the limits** | Chosen |

A case went if the program refuses or asks there, and says why. It stayed if a user could lose work or trust a wrong answer without knowing of it. Flags were left to `--help`, and the pages about the inside moved to `docs/inside/`.

Those pages now have 35,700 words, and the aim was 33,000. The estimate had overlooked how much is contract: the stored formats take 6,800 words, and the commands with their JSON fields 2,100. The 30 questions above have not been put to the shorter manual.

Another model then read each page beside its old text. Little that mattered had gone. More often a shortened sentence had lost what its "it" stood for, or a new feature had made an old sentence false.
`sync --watch` "never commits", though it now commits a linked file's edits, and an analyst "needs no invitation", though an encrypted host takes one. No example runs such sentences, so only reading finds them.

## Reading it as a newcomer

The new features brought those pages back to 40,200 words. They also used words such as "held", "home", "tangle" and "spare" before anything had explained them. A glossary doesn't help a reader who takes them for ordinary English, so the pages now explain them in place, mostly by an example. The commands' JSON fields have a page of their own.

The guess was that cutting the code's cases would pay for that, and save 3,900 words besides. A first pass over the users' pages saved only 1,100, since an example is longer than the sentence that it replaces.
In the end about 2,400 words were cut. Another 1,500 only moved: the layouts of a pack's columns, of an open merge and of the index of history now stand above their code, as most other layouts did. The 30 questions have still not been put again.
