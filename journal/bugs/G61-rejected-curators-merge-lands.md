# G61: a curator's sync that was rejected on the stick landed at home

- **Found by** the second tester of the fixes of restores and carriers, a model.
- **How it showed.** Carla's sync had a `merge stick/main` in it, and Dev rejected it on the stick. When he took the stick's work home, her rows landed, and her count replaced Ben's.
- **Cause.** The fix of G56 sends a curator's merge before the syncs that build on it. It found her merge behind the rejection, and so sent it first.
- **Fix.** A merge that the cargo or the laptop's branch has rejected is passed over. It travels inside the rejection, and the syncs that it brought are judged by themselves.
- **Tests.** `curators-merge-rejected-on-the-stick-lands`.
- **Cost.** None was measured.
