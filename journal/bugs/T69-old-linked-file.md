# T69: an old linked file asked about counts that nobody wrote

See [T64](T64-old-linked-files.md).
