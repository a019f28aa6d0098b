# T4: a move closed the old home before it had copied the photos

Found by the tester of the operator's tools, a model. A move that was cut short sent everybody to a home that had no photos. A host that is not the home was sent none that the home has, so they were copied last.

They are now sent regardless, before the swap that closes the old home. `move-closes-the-old-home-before-the-photos-are-copied.sh` shows it. The old home stays in use for as long as the copy takes.
