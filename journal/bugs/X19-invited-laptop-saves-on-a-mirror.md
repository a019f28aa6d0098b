# X19: an invited laptop saved on the mirror of a new home

Found by the tester of the core under faults, a model. The home was restored at a new address, and the old server got its nightly copy. A laptop that had been invited to the old address saved there. An invitation's word held for any home with the same identity, and a restored one has that.

Every word for an address now holds for one naming, and `wordsFor` gathers them all. An invitation says how often its host had been named again, which is 0 for those of earlier releases. To bind it at the first visit would have trusted a mirror if the invitation was used late. The identity alone can't tell, since a move to a copy keeps it.
`invite` also refuses a closed host, and `join` fails at a former home, as `clone` does.

`invited-laptop-saves-on-the-mirror-of-a-new-home.sh` shows it. The cost is one `--also`, for an invitation from 0.5.0 to a second address of a home that was named twice.
