# Q105: answered author was told of a clean review

See [Q101](Q101-overruled-author-was-told-of-a-clean-review.md).
