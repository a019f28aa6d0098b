# S82: codes lose their E without a question once the column's word has left the file

**Found by** the tester of the final check, a model. Rank 1. 144ee6ec brought it back: its parent asks. 0.3.0 and 3d332976 have it too, and in columns without a word as well.

**How it shows.** An export has the plots `12E`, `13E`, `14E` and `gate`. In R, `read.csv("t.csv", na.strings = "gate")` turns the codes into 12, 13 and 14. So does a plain `read.csv` of a copy from which the row of `gate` was filtered out. After `write.csv`, `import --update` exits 0 and stores `12`, `13` and `14`, with no question and no note about them. Both ways were tried with R itself.

**Promise.** P97.

**Cause.** `findWordColumns` in `internal/files/words.go` looks for a word in the base's rows. What R converts depends on the file that it read, which may lack that word.

**Script.** `sheets/codes-lose-their-letter-once-the-word-is-gone`.

**Likeliest cure.** Take the lost letter for an edit only if the file's column also keeps a text that is no number, or a code with its letter. The tests of S80 keep `gate` in their files.

**Fix.** The code of 144ee6ec is undone, so the import asks again. The cure above was not tried. The cost is that [S80](S80-code-gets-its-letter-back-under-base.md) is open.
