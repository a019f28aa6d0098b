# A28: a kept site lost a sample that had been moved there

The stricter model of the merge found it.

**How it showed.** Bob moved a sample to another site, and later deleted that site with its samples. The site's deletion waited and the sample's landed, so the curator kept the site without it.

**The cause.** The split tied rows by the sync's net change, in which the sample was deleted from its first site.

**The fix.** A row that was edited and then deleted is also tied to the parents that it had in the end (`split/rehomed.go`). That goes for a foreign key with no action. The first version tied it under a cascade too, where a deletion by hand is meant by itself, and the control of R79's script caught that.

**Test.** `merge/kept-site-loses-a-sample-that-was-moved-there`.

**The cost.** A split of several commits reads each of them, if it would let the deletion of a child land.
