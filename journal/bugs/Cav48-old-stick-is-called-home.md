# Cav48: an upgraded laptop of 0.2.0 calls its stick the home (open)

The tester of outside services, a model, showed it with `old-stick-is-called-home.sh`. 0.2.0 recorded no home. A laptop that knows only a stick, and is upgraded before the office, names the stick.

In that format a stick's files are the same as a home's. So no rule can refuse this laptop, and yet let one that knows only the real home upgrade unasked.

One rule was tried: ask for `remote home` unless the host's `main` has a commit by this laptop's author. The script then passed. But a crew member who had synced with the stick still named it, and two older scripts showed field workers being stopped at their real home. So it was taken out.

The sound cure is to ask at every first upgrade from 0.2.0 or before. That is left undone, since an upgrade is to ask no new question. The upgrading guide has such laptops go last.
