# D5: a refused push counted twice after a recovery

- **Found by** the tester who followed others' leads, a model.
- **How it showed.** A plain `review` took 13 to 16.
- **Cause.** That of O4.
- **Fix.** A commit that no record names goes to a review branch marked `.rescued`, for the branch that its pack asks for. A plain `review` leaves it waiting, and says why.
- **Tests.** `refused-push-counts-twice-after-recovery`.
- **Cost.** As for O4.
