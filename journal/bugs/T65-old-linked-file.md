# T65: an edit that 0.5.0 missed stayed unsent

See [T64](T64-old-linked-files.md).
