# Z13: a fetch of photos hung on a silent link

**Found by** the tester of size and bad links, a model.

**How it showed.** Twelve photos were still being fetched 330 s after the link fell silent.

**Cause.** The pieces waited in turn for a window of one part, and each had a fresh minute of patience.

**Fix.** The first piece that finds the host unreachable ends its file, and that ends all downloads from the host. Ending the other pieces at once lost those that had all but come, which an older test caught, so they get 3 s.

**Test.** `photo-fetch-hangs-on-a-link-that-falls-silent`.

**Cost.** None.
