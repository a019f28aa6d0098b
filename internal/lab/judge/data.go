package judge

// data checks every view against the ledger, and against other laptops' hashes.
func (j *judge) data() {
	earlier := map[string]View{}
	for _, v := range j.Views {
		if v.Contents != nil {
			j.checkContents(v)
		}
		if v.Holds != nil {
			j.checkHolds(v)
		}
		if other, ok := earlier[v.Commit]; ok {
			j.want(v.Hash == other.Hash, "%s and %s have different hashes at %.12s", v.Laptop, other.Laptop, v.Commit)
		}
		earlier[v.Commit] = v
	}
}

// checkContents relies on random weights: their sum is right only if each work is there whole, once, or not at all.
func (j *judge) checkContents(v View) {
	samples, rest := partValues(j.ledger.ValuesAt(v.Commit))
	var rows, sum int64
	for p := range samples {
		rows += j.byName[p.Row][0].Rows
		sum += j.byName[p.Row][0].Sum
	}
	j.want(v.Rows == rows && v.Sum == sum, "%s has %d rows that weigh %d at %.12s, not %d and %d", v.Laptop, v.Rows, v.Sum, v.Commit, rows, sum)
	wrong := v.Values.Differences(rest)
	j.want(wrong == "", "on %s at %.12s, %s", v.Laptop, v.Commit, wrong)
}

// checkHolds reports only the first work that is amiss in a view.
func (j *judge) checkHolds(v View) {
	works := j.history(v.Commit)
	due := map[*Work]bool{}
	for _, w := range j.works {
		due[w.Work] = due[w.Work] || w.in(works)
	}
	for i, w := range j.Works {
		if !w.Marked {
			continue
		}
		held := i/8 < len(v.Holds) && v.Holds[i/8]>>(i%8)&1 == 1
		if due[w] {
			j.want(held, "%s lacks the rows of %s at %.12s", v.Laptop, w.Name, v.Commit)
		} else {
			j.want(!held, "%s has the rows of %s, which is not in the history of %.12s", v.Laptop, w.Name, v.Commit)
		}
		if held != due[w] {
			return
		}
	}
}
