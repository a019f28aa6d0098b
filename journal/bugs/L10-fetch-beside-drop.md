# L10: `files fetch` failed beside `files drop`

- **Found by** the first pass of testers, each a model.
- **How it showed.** It ended with a raw error.
- **Cause.** The drop removed downloads that were going on.
- **Fix.** A part is removed only under its download's lock, by a drop and by eviction.
- **Tests.** `fetch-beside-drop-fails`.
- **Cost.** None.
