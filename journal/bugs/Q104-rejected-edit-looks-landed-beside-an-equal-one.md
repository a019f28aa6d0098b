# Q104: rejected edit looks landed beside an equal one

See [Q100](Q100-regressions-of-the-standing.md).
