package files

import (
	"strings"
	"testing"
)

func TestNoRowIsLostOrMisreadBesideAHeader(t *testing.T) {
	const table = "site,n,note|weir,9,dry"
	for _, c := range []struct{ text, refusal string }{
		{"site,n|ford,1|" + table, "both look like a header"},
		{"site,n,|ford,1,|,,|" + table, "both look like a header"},
		{"#1,5,dry|" + table, "may be a row"},
		{"site|ford|mill|" + table, "both look like a header"},
		{"site|#1|#2|" + table, "both look like a header"},
		{"site|ford: upper|mill|" + table, "both look like a header"},
		{"#A1,lost,dry|" + table + "|pool,,dry", "may be a row"},
		{"# 1,5,dry|" + table, "may be a row"},
		{"#1,lost,dry|" + table, "may be a row"},
		{"#1-2-3,lost,dry|" + table, "may be a row"},
		{"#2026-05-01,5,dry|" + table, "may be a row"},
		{"ford:,5,dry|" + table + "|pool,,", "may be a row"},
		{"#A,5,|" + table, "may be a row"},
		{"ford:,5,dry|" + table, "may be a row"},
		{"site,note|ford,dry|Note,Site|wet,weir", "second header"},
		{"site;depth;n|weir;52.5163;12.000", "a thousand times"},
		{"site\tdepth\tn|weir\t52.5163\t12.000", "a thousand times"},
		{"site,sent,day|weir,5/31/2026,03.04.2026", "either number may be the day"},
		{"site,day|a,5/31/2026|b,5/3/2026|c,03.04.2026", "either number may be the day"},
		{"site,depth|weir,9007199254740993", "lose digits"},

		{"Site|" + table, ""},
		{"Site,ford|Observer,Ana||" + table, ""},
		{"Observers:,Ana,Ben|" + table, ""},
		{"# 2026-05-01,logger 7|site,note|weir,dry", ""},
		{"# 01.05.2026;Logger 7|site;n|weir;9", ""},
		{"# 2026, logger 7|site,note|weir,dry", ""},
		{"Year:,2026|site,n|weir,9", ""},
		{"# 2026 survey, May 1, dry|" + table, ""},
		{"#Exported May 1, 2026|site,n|weir,9", ""},
		{"# site,n,note|# by Ana|" + table, ""},
		{"site,note,n|site,note,4", ""},
		{"site,depth,n|weir,0.125,12.000", ""},
		{"site;depth;n|weir;52.5163;12", ""},
		{"site,sent,day|weir,5/31/2026,3/4/2026", ""},
		{"site,sent,day|weir,31/5/2026,03.04.2026", ""},
	} {
		t.Run(c.text, func(t *testing.T) {
			d := newDB(t, "CREATE TABLE t (site TEXT PRIMARY KEY, n INTEGER, note TEXT, depth REAL, sent DATE, day DATE)")
			file := d.write("t.csv", strings.ReplaceAll(c.text, "|", "\n")+"\n")
			if c.refusal != "" {
				d.refuse("t", file, ImportOptions{}, c.refusal)
				return
			}
			d.load("t", file, ImportOptions{})
			d.expect("SELECT count(*) FROM t", "1")
		})
	}
}
