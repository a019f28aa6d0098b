package files

import (
	"archive/zip"
	"bytes"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"tabletrail/internal/base/must"
	"tabletrail/internal/repo"
)

var fromServer = ImportOptions{Source: "people"}

// download imports a source's list, whose lines are apart by spaces, and commits it.
func (d *db) download(lines string, o ImportOptions) *Imported {
	d.Helper()
	done := d.load("", d.write("download.csv", strings.ReplaceAll(lines, " ", "\n")+"\n"), o)
	if done.Conflicts == 0 && done.Added+done.Changed+done.Deleted > 0 {
		d.commit()
	}
	return done
}

// zipped writes a zip of files, whose lines are apart by spaces.
func (d *db) zipped(files map[string]string) string {
	var data bytes.Buffer
	archive := zip.NewWriter(&data)
	for _, name := range slices.Sorted(maps.Keys(files)) {
		must.Get(must.Get(archive.Create(name)).Write([]byte(strings.ReplaceAll(files[name], " ", "\n") + "\n")))
	}
	d.ok(archive.Close())
	return d.write("download.zip", data.String())
}

// workbook writes sheets, each of which is a name and lines.
func (d *db) workbook(sheets ...string) string {
	book := excelize.NewFile()
	for _, sheet := range sheets {
		lines := strings.Fields(sheet)
		must.Get(book.NewSheet(lines[0]))
		for n, line := range lines[1:] {
			d.ok(book.SetSheetRow(lines[0], must.Get(excelize.CoordinatesToCellName(1, n+1)), new(strings.Split(line, ","))))
		}
	}
	d.ok(book.DeleteSheet("Sheet1"))
	d.ok(book.SaveAs(d.path("download.xlsx")))
	return "download.xlsx"
}

func TestASourceNeverUndoesACorrection(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("KEY,name,age a,Ana,340 b,Ben,8 x,Test,1", fromServer)
	d.colleague("UPDATE people SET age = 34 WHERE name = 'Ana'; DELETE FROM people WHERE name = 'Test'")
	d.download("KEY,name,age a,Ana,340 b,Ben,8 x,Test,1 c,Cy,500", fromServer)
	d.colleague("UPDATE people SET age = 5 WHERE name = 'Cy'; INSERT INTO people VALUES ('paper', 'Pat', 60)")
	const third = "KEY,name,age a,Anna,340 b,Ben,9 x,Test,1 c,Cy,500 d,Di,40"
	d.download(third, fromServer)
	d.expect("SELECT name, age FROM people", "'Anna',34 'Ben',9 'Cy',5 'Di',40 'Pat',60")
	d.download(third, fromServer)
	d.edit(func(w *repo.Work) error {
		if len(w.Facts) > 0 {
			t.Errorf("the same download left %v", w.Facts)
		}
		return w.RequireClean()
	})
	d.download("KEY,name,age a,Anna,35 e,Eve,3", fromServer)
	d.expect("SELECT base, ours, theirs FROM trail_conflicts", "340,34,35")
	d.expect("SELECT count(*) FROM people", "6")
}

func TestASourceDeletesOnlyItsOwnRowsAndOnlyIfTold(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("KEY,name a,Ana b,Ben c,Cy", ImportOptions{Source: "people", Mode: Replace})
	d.colleague("INSERT INTO people VALUES ('paper', 'Pat'); UPDATE people SET name = 'Cyd' WHERE name = 'Cy'")
	d.download("KEY,name a,Ana c,Cy", fromServer)
	d.expect("SELECT name FROM people", "'Ana' 'Cyd' 'Pat'")
	d.download("KEY,name a,Ana", fromServer)
	d.expect("SELECT count(*) FROM trail_conflicts", "1")
}

func TestASourceRemembersItsOptionsAndFollowsItsColumns(t *testing.T) {
	d := newDB(t, "SELECT 1")
	o := ImportOptions{Source: "people", Ignore: []string{"phone"}, Null: []string{"-99"}, Columns: map[string]string{"q1": "name"}, Key: []string{"n"}}
	d.download("n,q1,age,phone,note 1,Ana,-99,555,hi", o)
	d.colleague("ALTER TABLE people RENAME age TO years; ALTER TABLE people DROP note; ALTER TABLE people ADD lab TEXT; UPDATE people SET lab = 'x'")
	d.colleague("ALTER TABLE people RENAME TO persons")
	d.download("n,q1,age,phone,note,height 1,Ana,-99,555,hi, 2,Ben,8,556,ho, 3,Cy,-99,557,,120", fromServer)
	d.expect("SELECT * FROM persons", "1,'Ana',NULL,'x',NULL 2,'Ben',8,NULL,NULL 3,'Cy',NULL,NULL,120")
	d.download("n,q1,height 1,Ana, 2,Ben, 3,Cy,120 4,Di,99.5", fromServer)
	d.expect("SELECT years, height FROM persons WHERE n IN (2, 4)", "8,NULL NULL,99.5")
	d.refuse("other", "download.csv", fromServer, "feeds the table persons")
	d.refuse("", "download.csv", ImportOptions{Source: "people", Ignore: []string{"fone"}}, `"fone"`)
	d.refuse("", d.write("other.csv", "n,species,count,site\n1,oak,2,A\n"), fromServer, "species")
}

func TestASourcesFirstDownloadIntoRowsThatAreThere(t *testing.T) {
	const table = "CREATE TABLE people (KEY TEXT PRIMARY KEY, age INTEGER, lab TEXT); INSERT INTO people VALUES ('a', 340, NULL), ('b', 8, 'x')"
	for _, base := range []string{"", "HEAD~1"} {
		d := newDB(t, table)
		d.commit()
		d.colleague("UPDATE people SET age = 34 WHERE age = 340")
		done := d.download("KEY,age a,340 b,8 c,5", ImportOptions{Source: "people", Base: base})
		if (done.Conflicts == 1) != (base == "") {
			t.Fatalf("%d conflicts with the base %q", done.Conflicts, base)
		}
		if base == "" {
			d.sql("UPDATE trail_conflicts SET value = ours")
			d.commit()
		}
		d.download("KEY,age a,340 b,8 c,5 d,1", fromServer)
		d.expect("SELECT age, lab FROM people", "34,NULL 8,'x' 5,NULL 1,NULL")
	}
}

func TestJSONEmptiesOnlyTheMembersThatItHasHad(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("_id,age,note,version 1,8,hi,v1", fromServer)
	d.load("", d.write("a.json", `[{"_id":1,"age":9,"note":"hi"}]`), fromServer)
	d.load("", d.write("b.json", `[{"_id":1}]`), ImportOptions{Source: "people", Ignore: []string{"note"}})
	d.expect("SELECT * FROM people", "1,NULL,'hi','v1'")
	d.refuse("", d.write("c.json", `[{"age":3}]`), fromServer, "key")
}

func TestAnOlderDownloadIsAskedAbout(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("KEY,age a,340 b,8", fromServer)
	d.download("KEY,age a,34 b,8 c,5", fromServer)
	d.answer("", d.write("old.csv", "KEY,age\na,340\nb,8\n"), fromServer, AskRepeat, "newest")
	d.expect("SELECT age FROM people", "340 8 5")
}

func TestODKsZip(t *testing.T) {
	d := newDB(t, "SELECT 1")
	files := map[string]string{
		"visit.csv":         "village,photo,KEY Oak,1.jpg,uuid:1 Elm,2.jpg,uuid:2",
		"visit-member.csv":  "name,PARENT_KEY,KEY Ana,uuid:1,uuid:1/member[1] Ben,uuid:1,uuid:1/member[2] Cy,uuid:1,uuid:1/member[3] Di,uuid:2,uuid:2/member[1]",
		"visit-dose.csv":    "ml,PARENT_KEY,KEY 5,uuid:2/member[1],uuid:2/member[1]/dose[1]",
		"visit-animal.csv":  "kind,PARENT_KEY,KEY",
		"visit - audit.csv": "instance,event",
		"media/1.jpg":       "one",
	}
	o := ImportOptions{Source: "visit"}
	d.refuse("visit", d.zipped(files), ImportOptions{}, "--source")
	d.load("", d.zipped(files), o)
	d.commit()
	d.expect("SELECT village, name, ml FROM visit v JOIN visit_member m ON m.PARENT_KEY = v.KEY JOIN visit_dose s ON s.PARENT_KEY = m.KEY", "'Elm','Di',5")
	d.expect("SELECT count(photo) FROM visit", "1")
	d.colleague("ALTER TABLE visit_member ADD lab TEXT; UPDATE visit_member SET lab = 'positive' WHERE name = 'Ben'")

	files["media/2.jpg"] = "two"
	files["visit-animal.csv"] += " goat,uuid:1,uuid:1/animal[1]"
	files["visit-dose.csv"] = "ml,PARENT_KEY,KEY"
	d.answer("", d.zipped(files), o, AskRepeat, "were deleted") // no mark shows the edit
	d.commit()
	d.expect("SELECT count(photo), (SELECT kind FROM visit_animal), (SELECT count(*) FROM visit_dose) FROM visit", "2,'goat',0")

	delete(files, "media/1.jpg")
	files["visit-member.csv"] = "name,PARENT_KEY,KEY Ana,uuid:1,uuid:1/member[1] Cy,uuid:1,uuid:1/member[2] Di,uuid:2,uuid:2/member[1]"
	if done := d.load("", d.zipped(files), o); done.Conflicts == 0 {
		t.Error("Ben has gone with his result, and nothing clashed")
	}
	d.expect("SELECT count(*) FROM visit_member WHERE name = 'Cy' AND lab NOT NULL", "0")
	d.expect("SELECT count(photo) FROM visit", "2")
}

func TestTheOfficesChildNeverPassesToAnotherRowOfARepeat(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("KEY,name h/m[1],Ben h/m[2],Cy", fromServer)
	d.colleague("CREATE TABLE results (person TEXT REFERENCES people); INSERT INTO results VALUES ('h/m[1]')")
	d.refuse("", d.write("moved.csv", "KEY,name\nh/m[1],Cy\n"), fromServer, "results", "--exact-keys")
	d.download("KEY,name h/m[1],Benn h/m[2],Cy", ImportOptions{Source: "people", ExactKeys: true})
	d.expect("SELECT name FROM results JOIN people ON person = KEY", "'Benn'")
}

func TestAZipsNamesStayInside(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.load("", d.zipped(map[string]string{"people.csv": "KEY,photo a,1.jpg", "media/../../1.jpg": "one", "/1.jpg": "one"}), fromServer)
	d.expect("SELECT count(*), count(photo) FROM people", "1,0")
	d.refuse("", d.zipped(map[string]string{"people.csv": "KEY a", "trees.csv": "KEY b"}), fromServer, "one by one")
}

func TestKobosWorkbook(t *testing.T) {
	d := newDB(t, "SELECT 1")
	const members = "member name,_index,_parent_table_name,_parent_index,_submission__id "
	d.load("", d.workbook("Survey village,_id,_index Test,70,1 Oak,71,2", members+"X,1,Survey,1,70 Ana,2,Survey,2,71 Ben,3,Survey,2,71"), fromServer)
	d.commit()
	d.colleague("ALTER TABLE people_member ADD lab TEXT; UPDATE people_member SET lab = 'positive' WHERE name = 'Ben'; DELETE FROM people WHERE _id = 70")
	d.load("", d.workbook("Survey village,_id,_index Oak,71,1 Elm,72,2", members+"Ana,1,Survey,1,71 Ben,2,Survey,1,71 Cy,3,Survey,2,72"), fromServer)
	d.expect("SELECT village, name, lab FROM people JOIN people_member ON PARENT_KEY = _id ORDER BY name", "'Oak','Ana',NULL 'Oak','Ben','positive' 'Elm','Cy',NULL")
	d.refuse("", d.workbook("Survey village,_id,_index Oak,71,1", members+"Ana,1,Survey,9,71"), fromServer, "_parent_index")
}

func TestAGuessedTypeIsWidened(t *testing.T) {
	d := newDB(t, "CREATE TABLE declared (k TEXT PRIMARY KEY, depth INTEGER)")
	d.load("t", d.write("a.csv", "k,depth,day,code\na,1,2026-05-01,7\n"), ImportOptions{Key: []string{"k"}})
	d.commit()
	d.load("t", d.write("b.csv", "k,depth,day\nb,1.5,2026-05-02 10:30:00\n"), ImportOptions{})
	d.expect("SELECT depth, date(day), time(day) FROM t", "1.0,'2026-05-01','00:00:00' 1.5,'2026-05-02','10:30:00'")
	d.refuse("declared", d.write("c.csv", "k,depth\nb,1.5\n"), ImportOptions{}, "1.5")
	d.refuse("t", d.write("d.csv", "k,code\nc,7a\n"), ImportOptions{}, "7a", "--type code=TEXT")
	d.refuse("t", d.write("d.csv", "k,code\nc,007\n"), ImportOptions{}, "007", "--type code=TEXT", "--type code=INTEGER")
	d.load("t", "d.csv", ImportOptions{Types: map[string]string{"code": "TEXT"}})
	d.expect("SELECT code FROM t", "'7' NULL '007'")

	d.download("KEY,crops,later a,101,", fromServer)
	d.colleague("UPDATE people SET crops = 102")
	d.download("KEY,crops,later a,101, b,other,3", fromServer)
	d.expect("SELECT crops, later FROM people", "'102',NULL 'other',3")
}

func TestAMemberThatSeveralObjectsLoseIsAskedAbout(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.load("", d.write("a.json", `[{"_id":1,"age":9},{"_id":2,"age":7}]`), fromServer)
	later := d.write("b.json", `[{"_id":1},{"_id":2}]`)
	d.ask("", later, fromServer, AskRepeat, "--ignore age")
	d.answer("", later, fromServer, AskRepeat, "emptied")
	d.expect("SELECT count(*), count(age) FROM people", "2,0")
}

func TestAnAnswerSettlesOnlyItsOwnQuestion(t *testing.T) {
	d := newDB(t, "SELECT 1")
	old := d.write("old.json", `[{"_id":1,"name":"Ana"},{"_id":2,"name":"Ben"}]`)
	d.load("", old, fromServer)
	d.commit()
	d.load("", d.write("new.json", `[{"_id":1,"name":"Ana","age, years":9,"size":1},{"_id":2,"name":"Ben","age, years":7,"size":2}]`), fromServer)
	d.commit()
	answering := func(answer string) ImportOptions { return ImportOptions{Source: "people", SameAs: answer} }
	d.ask("", old, answering(SameAsNone), AskRepeat, "no object has age, years or size any more")
	d.ask("", old, answering("emptied:size"), AskRepeat, "no object has age, years any more")
	d.refuse("", old, answering("nome"), `"nome"`)

	emptied := d.choose(d.ask("", old, fromServer, AskRepeat), fromServer, "emptied")
	d.answer("", old, emptied, AskRepeat, "newest")
	d.expect("SELECT * FROM people", "1,'Ana',NULL,NULL 2,'Ben',NULL,NULL")
}

func TestASourceAsksBeforeItBeginsAgainAmongRows(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("KEY,age a,34 test,8", fromServer)
	d.colleague("DROP TABLE people")
	d.colleague("CREATE TABLE kept (KEY TEXT PRIMARY KEY, age INTEGER); INSERT INTO kept VALUES ('a', 34)")
	d.ask("kept", d.write("again.csv", "KEY,age\na,34\ntest,8\n"), fromServer, AskRepeat, "would come back")
	d.ask("kept", "again.csv", ImportOptions{Source: "people", SameAs: SameAsNone}, AskRepeat, "would come back")
	d.answer("kept", "again.csv", fromServer, AskRepeat, "Begin again")
	d.expect("SELECT KEY FROM kept", "'a' 'test'")
}

func TestARepeatThatWasEmptyWhenItsSourceBeganAgainComesIn(t *testing.T) {
	d := newDB(t, "SELECT 1")
	load := func(members string) {
		d.load("", d.zipped(map[string]string{"people.csv": "KEY a", "people-member.csv": "name,PARENT_KEY,KEY" + members}), fromServer)
		d.commit()
	}
	load(" Ana,a,a/member[1]")
	d.colleague("DROP TABLE people_member; DROP TABLE people")
	load("")
	load(" Ben,a,a/member[1]")
	d.expect("SELECT name FROM people_member", "'Ben'")
}

func TestASourceKeepsItsSecrets(t *testing.T) {
	d := newDB(t, "SELECT 1")
	form := func(repeat string) string {
		return d.zipped(map[string]string{"people.csv": "KEY a", "people-" + repeat + ".csv": "age,phone,PARENT_KEY,KEY 7,555,a,a/" + repeat + "[1]"})
	}
	d.load("", form("member"), ImportOptions{Source: "people", Ignore: []string{"member.phone"}})
	d.commit()
	d.colleague("DROP TABLE people_member; DROP TABLE people")
	d.load("", form("member"), fromServer)
	d.commit()
	d.expect("SELECT * FROM people_member", "7,'a','a/member[1]'")

	d.ask("", form("person"), fromServer, AskRepeat, "member.phone", "person.phone")
	d.answer("", form("person"), ImportOptions{Source: "people", Ignore: []string{"person.phone"}}, AskRepeat, "Everybody")
	d.commit()
	d.load("", form("person"), fromServer)
	d.expect("SELECT * FROM people_person", "7,'a','a/person[1]'")
}

func TestASlipThatWasCorrectedStaysSoWhenItsRowIsEdited(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("KEY,name,age a,Ana,seven b,Ben,5", fromServer)
	d.colleague("UPDATE people SET age = 7 WHERE KEY = 'a'; ALTER TABLE people ALTER COLUMN age TYPE INTEGER")
	d.download("KEY,name,age a,Anna,seven b,Ben,5", fromServer)
	d.download("KEY,name,age a,Anna,seven b,Ben,5 c,Cy,3", fromServer)
	d.expect("SELECT name, age FROM people", "'Anna',7 'Ben',5 'Cy',3")
	d.refuse("", d.write("word.csv", "KEY,name,age\na,Anna,eight\n"), fromServer, "eight")
}

func TestACodeNeverTakesTheRowOfANumber(t *testing.T) {
	for first, later := range map[string]string{"412": "0412", "1.1": "1.10", "44": "+44"} {
		d := newDB(t, "SELECT 1")
		d.download("tag,bird "+first+",heron", ImportOptions{Source: "people", Key: []string{"tag"}})
		d.refuse("", d.write("later.csv", "tag,bird\n"+first+",heron\n"+later+",rail\n"), fromServer, later, "ALTER TABLE")
		d.colleague("ALTER TABLE people ALTER COLUMN tag TYPE TEXT")
		d.load("", "later.csv", ImportOptions{Source: "people", ExactKeys: true})
		d.expect("SELECT tag FROM people ORDER BY bird", "'"+first+"' '"+later+"'")
	}
}

func TestARepeatThatKobosWorkbookLacks(t *testing.T) {
	const form = "Survey village,_id,_index Oak,70,1 Elm,71,2"
	for choice, want := range map[string]string{"rows stay": "2", "were deleted": "0"} {
		d := newDB(t, "SELECT 1")
		d.load("", d.workbook(form, "member name,_index,_parent_table_name,_parent_index Ana,1,Survey,1 Ben,2,Survey,2"), fromServer)
		d.commit()
		d.answer("", d.workbook(form), fromServer, AskRepeat, choice)
		d.commit()
		d.load("", d.workbook(form+" Ash,72,3"), fromServer)
		d.expect("SELECT count(*) FROM people_member", want)
	}
}

func TestASubmissionThatIsNotDecryptedStays(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("Status,KEY,Status wed,a, single,b,", fromServer)
	later := d.write("later.csv", "Status,KEY,Status\n,a,not decrypted\nwed,b,\n,c,missing encrypted form data\n")
	for _, o := range []ImportOptions{fromServer, {Source: "people", Mode: Replace}} {
		d.load("", later, o)
		d.expect("SELECT KEY, Status_answer, Status FROM people", "'a','wed',NULL 'b','wed',NULL")
	}
	d.load("", d.write("last.csv", "Status,KEY,Status\n,a,not decrypted\nwed,d,\n"), ImportOptions{Source: "people", Mode: Replace})
	d.expect("SELECT KEY FROM people", "'a' 'd'")
}
