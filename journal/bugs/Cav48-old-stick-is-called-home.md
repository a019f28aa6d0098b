# Cav48: an upgraded laptop of 0.2.0 calls its stick the home

The tester of outside services, a model, showed it with `old-stick-is-called-home.sh`. 0.2.0 recorded no home. A laptop that knows only a stick, and is upgraded before the office, names the stick.

No rule can mend this unasked. Take two histories under 0.2.0, in which the office syncs the same commits to the folders A and B, and Ben clones B. In the first everybody else uses A, and B is a stick. In the second they use B, and A is the stick. 0.2.0 writes neither a remote's name nor its other remotes on a host, so B's files and Ben's laptop are the same in both. What the office meant is in neither, and a home may be on a drive too. Any rule therefore gives both one answer, which is wrong for one of them, or asks in both.

One rule was tried: ask for `remote home` unless the host's `main` has a commit by this laptop's author. The script then passed. But a crew member who had synced with the stick still named it, and two older scripts showed field workers being stopped at their real home. So it was taken out.

The second history is that of every laptop with one remote, so asking would stop each ordinary upgrade from 0.2.0 at a question that a field worker can't answer. That was left undone in 0.6.0. [It now asks](../trust-by-a-word.md), and the curator's answer serves for everybody.
