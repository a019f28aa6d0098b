# A158: a deletion that only waited with a definition is turned down with the edits before it (open)

- **Found by** a long sweep of the merge's model.
- **How it showed.** Ben edited a site. Then he deleted it and dropped the samples' key, which a rule held. `ours` kept the site without his edit, which had never landed. The conflict row said that the changes to the sites go with the definition.
- **Cause.** Only the deletions that a rule itself holds, and those of their relatives, give back earlier work. Tables whose definitions change are passed over.
- **Why it is open.** No fix was tried. The rows would have to come back through a definition that was turned down.
- **Test.** `site-that-waited-with-a-definition-lacks-its-edit`, which is expected to fail.
