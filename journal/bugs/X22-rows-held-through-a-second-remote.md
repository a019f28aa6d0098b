# X22: rows held through a second remote were not listed

See [T23](T23-photo-of-a-second-remote-is-lost.md).
