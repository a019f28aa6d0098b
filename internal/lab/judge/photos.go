package judge

import "time"

// A Photo is the file that a laptop attached to one of a work's rows.
type Photo struct {
	Work, Laptop string
	Size         int
	Sum          string // its SHA-256
}

// An Opening is one try at reading a work's photo.
type Opening struct {
	*Call
	Work string
	// Sum is that of the file that it wrote, if any. NotSent is set if it said that no host has the photo.
	Sum     string
	NotSent bool
}

// photos checks that a photo can be read from the moment that it is called saved, and never gives other bytes.
func (j *judge) photos() {
	for _, photo := range j.Photos {
		saver, savedAt := j.firstToSave(photo)
		for _, o := range j.Openings {
			if o.Work != photo.Work {
				continue
			}
			j.want(o.Sum == photo.Sum || o.Sum == "" && o.Exit != Done, "%v did not write the bytes of the photo of %s", o.Call, photo.Work)
			isDocumented := o.Exit == Done || o.Exit == Unreachable || o.Exit == Killed || o.NotSent || o.isTooOld()
			j.want(isDocumented, "%v is no documented answer: %s", o.Call, o.Stderr)
			if saver != nil && j.before(savedAt, o.Start) {
				j.want(!o.NotSent, "%v lacks the photo of %s, which %v saved", o.Call, photo.Work, saver)
			}
		}
	}
}

// firstToSave returns the call by which a photo's owner first heard that the home has it, and when.
func (j *judge) firstToSave(photo Photo) (first *Call, at time.Duration) {
	for _, c := range j.Calls {
		savedAt := c.AllSaved
		if c.Verb == "push" && c.Exit == Done && !c.FilesUnsent {
			savedAt = c.End
		}
		isOwners := c.Laptop == photo.Laptop && c.Remote == "" && c.offers()
		if isOwners && savedAt > 0 && (first == nil || savedAt < at) && j.HasWork(c.offered(), photo.Work) {
			first, at = c, savedAt
		}
	}
	return first, at
}
