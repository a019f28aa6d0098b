# L10: `files fetch` failed beside `files drop`

- **Found by** the first pass of testers, each a model.
- **How it showed.** It ended with a raw error.
- **Cause.** The drop removed downloads that were going on.
- **Fix.** A part is removed only under its download's lock, by a drop and by eviction.
- **Tests.** `fetch-beside-drop-fails`.
- **Cost.** None.

## Its other cases

- `status` said that commits were not merged, after a stick had brought them from the home. It now counts against the survey's branch as last heard of from anywhere. `status-denies-merge-after-a-stick` shows it.
- `config` refused `page.watch`, which its own list lacked. `config-refuses-page-watch` shows it.
- After a write had failed on a full disk, `sync` needed room for a whole pack, since half a batch was left as a torn tail, which ends a journal. The writer now cuts off a batch that a full disk left unfinished. Nobody can have read that one. `sync-needs-room-after-a-failed-write` shows it.
- One is open, and was not tried: `row-log-lists-review-as-writing-held-cell`.
