package files

import "testing"

func TestAFileWithAConvertedColumnIsAskedAbout(t *testing.T) {
	const sites = `CREATE TABLE t (id INTEGER PRIMARY KEY, depth REAL, note TEXT);
		INSERT INTO t VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 35, 'c'), (4, NULL, 'd')`
	for file, asks := range map[string]bool{
		"id,depth,note|1,1000,a|2,2000,x|3,3500,c|4,,d": true,
		"id,depth,note|1,50,a|2,68,b|3,95,c":            true,
		"id,depth,note|1,12,a|2,19,b|3,37,c":            false,
		"id,depth,note|1,11,a|2,21,b|3,36,c":            false,
		"id,depth,note|1,1000,a|2,2000,b":               false,
		"id,depth|1,1000|2,2000|3,3500":                 false,
	} {
		d := exported(t, sites)
		d.write("mailed.csv", lines(file))
		if asks {
			d.answer("t", "mailed.csv", update, AskBase, "overwrites")
			continue
		}
		d.load("t", "mailed.csv", update)
	}
}

func TestAFileWithRewrittenTextsIsAskedAbout(t *testing.T) {
	const sites = `CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT, note TEXT);
		INSERT INTO t VALUES (1, 'weir', 'a'), (2, 'marsh', 'b'), (3, 'ford', 'c'), (4, 'pool', 'd')`
	for file, asks := range map[string]bool{
		"1,WEIR,a|2,MARSH,x|3,FORD,c|4,lake,d":                 true,
		"1,wei,a|2,mar,b|3,for,c|4,poo,d":                      true,
		"1,site weir,a|2,site marsh,b":                         true,
		"1,Weir,a|2,Marsh,b|3,ford,c|4,pool,d":                 false,
		"1,old weir,a|2,salt marsh,b|3,fordham,c|4,pool two,d": false,
		"1,WEIR,a": false,
	} {
		d := exported(t, sites)
		d.write("mailed.csv", lines("id,name,note|"+file))
		if asks {
			d.answer("t", "mailed.csv", update, AskBase, "overwrites")
			continue
		}
		d.load("t", "mailed.csv", update)
	}
}
