# H13: a remote that was added again never got a lost photo

It has the root of [N9](N9-files-that-others-cells-name.md), which tells of it.
