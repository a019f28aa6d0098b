# X41: a new remote for a restored home put back only main

See [T23](T23-photo-of-a-second-remote-is-lost.md).
