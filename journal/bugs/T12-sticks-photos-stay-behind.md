# T12: a stick's photos stayed behind (also T15)

**Found by** the tester of the operator's tools, a model.

**How it showed.** `fetch` or `pull` from a stick took its rows, and a sync or a push took those home without their photos. A sync tried the stick once, and never again.

**Cause.** Only `sync` took files along, though any fetch makes cargo. The later try ran only while the stick's rows were undelivered.

**Fix.** `fetch` and `pull` take the files along too, and write nothing on the stick. Each sync with the home then copies what is still left, or says that it can't. A push does so while the rows are undelivered, and exits 7 if it can't.

**Test.** `old-sticks-photos-are-lost-when-a-survey-is-encrypted`, `push-leaves-a-sticks-photos-behind` and `fetch-takes-a-sticks-photos-along`.

**Cost.** A fetch from a carrier downloads its unsent photos. Each sync with the home compares the carriers' lists of files with the home's, on the laptop.
