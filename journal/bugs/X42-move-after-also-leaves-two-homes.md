# X42: a move to a copy that had been named left two homes

Found by the developer who mended [X24](X24-forced-naming-left-two-homes.md), a model. It is that bug without `--force`: a member had named the copy with `--also`, so `remote home new` called it the home, and left the old one open.

That command now compares the manifests of all remotes that count as the home. If they can't be one host's, it refuses, and asks for force. Both may have taken work by then, so the usual move won't do. A copy that is still the same in every bit passes.

`move-after-also-leaves-two-homes.sh` shows it. It costs one read for each further remote of the home.
