# Q102: log takes time by the square

See [Q100](Q100-regressions-of-the-standing.md).
