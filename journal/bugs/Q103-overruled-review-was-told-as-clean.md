# Q103: overruled review was told as clean

See [Q101](Q101-overruled-author-was-told-of-a-clean-review.md).
