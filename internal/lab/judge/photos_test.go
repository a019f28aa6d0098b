package judge

import "testing"

// stormWithAPhoto is a true record, to which is added a photo that was pushed and then opened.
func stormWithAPhoto(t *testing.T) *Record {
	r := storm(t)
	push := forger{r, NewGraph(r), t}.soleCarrier("push")
	work := r.Commits[push.Sent].WorkName()
	r.Photos = []Photo{{Work: work, Laptop: push.Laptop, Sum: "ab"}}
	r.Openings = []Opening{{Call: &Call{Start: push.End + 1, End: push.End + 2}, Work: work, Sum: "ab"}}
	return r
}

func TestPlantedWrongsOfPhotosAreCaught(t *testing.T) {
	failure := func(f forger) *Opening {
		o := &f.Openings[0]
		o.Exit = Failed
		o.Sum = ""
		return o
	}
	plant(t, stormWithAPhoto, []forgery{
		{"other bytes", "photo", func(f forger) { f.Openings[0].Sum = "cd" }},
		{"no bytes", "photo", func(f forger) { f.Openings[0].Sum = "" }},
		{"damage", "photo", func(f forger) { failure(f) }},
		{"saved, and then not sent", "photo", func(f forger) { failure(f).NotSent = true }},
	})
}
