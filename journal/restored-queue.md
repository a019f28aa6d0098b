# A backup that has a queue

The outside check sometimes failed at its restore: every sync waited behind `review/main.lost`, though nobody had saved anything new. We first took that for a fault of the check, since it showed where names were proved, and a fork with a revocation is meant to wait. Then a storm without members failed the same way, over a clash.

The backup had a saved sync in its queue. The first laptop to sync merged that entry, as the oldest, and only then its lost `main`, which had merged the same entry long before. So it made the fork itself.

| option | result |
| --- | --- |
| Have the check's curator accept the fork | Written, and dropped. An ordinary restore should need no curator, and a clash needs answers too. |
| Push the lost `main` | Not built. A push passes no lander's audit. |
| Empty the queue in the recovery | Not built. It may hold the only copy of saved work. |
| Decide the laptop's own lost `main` before the rest of the queue | Kept. The old entry is then found to be there already. |

`forks/queue-in-the-backup-makes-a-fork.sh` shows it. A lost `main` can still become a fork if it is a large entry, which waits for the older ones, or if another laptop merges the queue first. [It then still goes back](bugs/I45-remade-merge-made-the-lost-main-wait.md), if that merge came to the same tables.
