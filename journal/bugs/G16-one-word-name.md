# G16: a name of one word could be borrowed

- **Found by** the first pass of testers, each a model.
- **How it showed.** "Carla (curator)" passed for Mal's own name.
- **Cause.** Only names of several words were looked for in others.
- **Fix.** All names are.
- **Tests.** `name-with-curators-one-word-name`.
- **Cost.** Somebody who adds a colleague's one-word name to her own waits, as the manual says.
