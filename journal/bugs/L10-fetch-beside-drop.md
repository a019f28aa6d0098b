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
- Two are open, and were not tried: `row-log-lists-review-as-writing-held-cell` and `sync-needs-room-after-a-failed-write`.
