# O77: a push that was refused after a recovery advised a pull

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** The refusal said "run sync, or pull first", and said the same after a pull.
- **Cause.** It had the remedy of a push that is behind. It was never released.
- **Fix.** It advises a sync alone.
- **Tests.** `refused-push-advises-a-pull-that-cannot-help`.
- **Cost.** None.
