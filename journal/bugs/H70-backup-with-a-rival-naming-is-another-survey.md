# H70: a backup that was named by somebody who missed a move was called another survey

- **Found by** the tester of the fixes of guards, a model.
- **How it showed.** The home was moved, and both hosts were lost. The office, which had missed the move, restored a backup of the first. On a laptop that had followed the move, `remote set` said that it "holds another survey".
- **Cause.** `checkOtherHost` knew no case of two namings that share only an earlier home.
- **Fix.** It still refuses, since a person must choose between the two namings. It now says so, and how to go on.
- **Test.** `backup-named-by-one-who-missed-a-move-is-another-survey`.
- **Cost.** None.
