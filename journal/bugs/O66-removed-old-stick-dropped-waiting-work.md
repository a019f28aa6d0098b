# O66: `remote remove` dropped a stick with work to take home

- **Found by** the tester of the operator's tools, a model.
- **How it showed.** Work that waited on a stick of 0.2.0 never went home, and neither did a photo whose row had come by `pull`.
- **Cause.** The check knew only of recorded tips.
- **Fix.** It also counts the work that a carrier holds with no record of its tips, and the files that were sent there and that neither the home has nor the laptop owes.
- **Tests.** `removing-old-stick-drops-crews-waiting-work` and `removing-stick-leaves-pulled-photo-behind`.
- **Cost.** None was measured.
