# O57: a copy from before a move was taken for a backup of a sound home

- **Found by** the tester of the fixes of the home and recovery, a model.
- **How it showed.** `remote set origin STICK` was accepted, and its sync advised a recovery. Back at the real home, the laptop called that another database.
- **Cause.** Since the fix of O35, any earlier home passes for a backup. Its files can't tell the two apart.
- **Fix.** `remote set` first asks the old address, and refuses if the home still answers there.
- **Tests.** `remote-set-to-old-copy-makes-sound-home-look-restored`.
- **Cost.** One more request in that case, which waits for a host that is gone. It was not measured.

While the home was out of reach, the mistake was still accepted, and the home was then called another database. `remote-set-to-old-copy-while-home-is-away` fails at 41c0efc6 and passes now. We didn't aim at that case, and the likeliest cure is O65's, by which `remote set` keeps a copy as a carrier.
