# T68: `before-upgrade` never counted as merged

See [T60](T60-kept-branch-repeats-old-losses.md).
