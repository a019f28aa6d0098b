package files

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tabletrail/internal/repo"
)

func answering(answer string) ImportOptions { return ImportOptions{Source: "people", SameAs: answer} }

// households writes Kobo's workbook. Each is "name,_id,_uuid,day", and has one member, who has one dose.
func (d *db) households(rows ...string) string {
	form := "people name,_id,_uuid,_submission_time,_index"
	members := "member who,age,_index,_parent_table_name,_parent_index"
	doses := "dose mg,_index,_parent_table_name,_parent_index"
	for n, row := range rows {
		name, _, _ := strings.Cut(row, ",")
		form += fmt.Sprintf(" %s,%d", row, n+1)
		members += fmt.Sprintf(" of%s,1,%d,people,%[2]d", name, n+1)
		doses += fmt.Sprintf(" for%s,%d,member,%[2]d", name, n+1)
	}
	return d.workbook(form, members, doses)
}

const householdsInFull = `SELECT _id + 0, name, who, age + 0, mg FROM people LEFT JOIN people_member m ON m.PARENT_KEY = _id
	LEFT JOIN people_dose ON people_dose.PARENT_KEY = m.KEY ORDER BY 1`

// However the new server numbers them, each household keeps its corrections, its repeats and the office's rows.
func TestRowsFollowTheirSubmissionsToNewKeys(t *testing.T) {
	for seed := range uint64(12) {
		ids := rand.New(rand.NewPCG(seed, 0)).Perm(6)
		d := newDB(t, "SELECT 1")
		d.load("", d.households("Oak,1,a,mon", "Elm,2,b,tue", "Test,3,c,wed"), fromServer)
		d.commit()
		d.colleague(`UPDATE people SET name = 'Oaks' WHERE _id = 1; DELETE FROM people WHERE _id = 3; UPDATE people_member SET age = 9 WHERE who = 'ofElm';
			CREATE TABLE lab (id INTEGER PRIMARY KEY, member TEXT REFERENCES people_member ON UPDATE CASCADE); INSERT INTO lab VALUES (1, '2/member[1]')`)
		name := d.households(fmt.Sprintf("Oak,%d,a,mon", ids[0]+2), fmt.Sprintf("Elm,%d,b,tue", ids[1]+2), fmt.Sprintf("Test,%d,c,wed", ids[2]+2), "Yew,1,d,thu")
		d.answer("", name, fromServer, AskKeys, "follows its submission")
		d.commit()
		if done := d.load("", name, fromServer); done.edits() > 0 {
			t.Fatalf("the same download did %+v", done.Counts)
		}
		d.expect(strings.Replace(householdsInFull, "_id + 0, ", "", 1), "'Elm','ofElm',9,'forElm' 'Oaks','ofOak',1,'forOak' 'Yew','ofYew',1,'forYew'")
		d.expect("SELECT who FROM lab JOIN people_member ON member = KEY", "'ofElm'")
		d.expect("SELECT (SELECT count(*) FROM people_member), (SELECT count(*) FROM people_dose)", "3,3")
	}
}

func TestAnotherSubmissionNeverTakesAnOldOnesRow(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.load("", d.households("Oak,1,a,mon", "Elm,2,b,tue"), fromServer)
	d.commit()
	d.colleague("UPDATE people_member SET age = 9 WHERE who = 'ofOak'")
	name := d.households("Yew,1,x,fri")
	d.refuse("", name, fromServer, "another submission now has _id '1'")
	d.answer("", name, fromServer, AskKeys, "takes the negative")
	d.expect(householdsInFull, "-1,'Oak','ofOak',9,'forOak' 1,'Yew','ofYew',1,'forYew' 2,'Elm','ofElm',1,'forElm'")
}

func TestAnEditOrASecondCopyOfASubmissionChangesNoKey(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("name,_id,_uuid,_submission_time Oak,1,a,mon Elm,2,b,tue", fromServer)
	d.download("name,_id,_uuid,_submission_time Oaks,1,a2,mon Elm,2,b,tue Elm,3,b,tue", fromServer)
	d.expect("SELECT name FROM people", "'Oaks' 'Elm' 'Elm'")
}

func TestAKeyOfTheUsersIsCheckedByTheServersIDs(t *testing.T) {
	for _, c := range []struct{ key, first, second string }{
		{"plot", "plot,n,KEY 1,5,uuid:a 2,6,uuid:b", "plot,n,KEY 7,5,uuid:a 2,6,uuid:b"},
		{"_uuid", "_uuid,n,_id a,5,1 b,6,2", "_uuid,n,_id a2,5,1 b,6,2"},
		{"OBJECTID", "OBJECTID,n,GlobalID 1,5,{AA} 2,6,{BB}", "OBJECTID,n,GlobalID 2,5,{AA} 1,6,{BB}"},
		{"KEY", "KEY,n,meta-instanceID uuid:a,5,uuid:a2 uuid:b,6,uuid:b", "KEY,n,meta-instanceID uuid:a2,5,uuid:a2 uuid:b,6,uuid:b"},
	} {
		d := newDB(t, "SELECT 1")
		d.download(c.first, ImportOptions{Source: "people", Key: []string{c.key}})
		d.colleague("UPDATE people SET n = 50 WHERE n = 5")
		d.ask("", d.write("download.csv", strings.ReplaceAll(c.second, " ", "\n")+"\n"), fromServer, AskKeys)
		d.download(c.second, answering(answerNewKeys))
		d.expect("SELECT n FROM people ORDER BY 1", "6 50")
	}
}

func TestRepeatsFollowTheServersKeyBesideTheUsers(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.load("", d.households("Oak,1,a,mon", "Elm,2,b,tue"), ImportOptions{Source: "people", Key: []string{"name"}})
	d.commit()
	d.colleague("UPDATE people_member SET age = 9 WHERE who = 'ofOak'")
	d.answer("", d.households("Oak,2,a,mon", "Elm,3,b,tue"), fromServer, AskKeys, "follows its submission")
	d.expect(householdsInFull, "2,'Oak','ofOak',9,'forOak' 3,'Elm','ofElm',1,'forElm'")
}

func TestNewKeysStandWhenTheirMergeIsAborted(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("name,_id,_uuid Oak,1,a Elm,2,b", fromServer)
	d.colleague("UPDATE people SET name = 'Oaks' WHERE _id = 1")
	const moved = "name,_id,_uuid Oka,2,a Elm,1,b"
	for range 2 {
		d.download(moved, answering(answerNewKeys))
		d.expect("SELECT base, ours, theirs FROM trail_conflicts", "'Oak','Oaks','Oka'")
		d.edit(func(w *repo.Work) error { return w.AbortMerge(d.Context()) })
		d.expect("SELECT _id, name FROM people", "1,'Elm' 2,'Oaks'")
	}
}

func TestNewKeysNeverOverwriteARowOfTheOffice(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("name,_id,_uuid Oak,1,a", fromServer)
	d.colleague("INSERT INTO people VALUES ('Paper', 7, NULL)")
	d.refuse("", d.write("download.csv", "name,_id,_uuid\nOak,7,a\n"), answering(answerNewKeys), "give that another key")
	d.refuse("people", "download.csv", ImportOptions{Source: "moved"}, "changed their meaning")
	d.colleague("UPDATE people SET _id = 100 WHERE _id = 7")
	d.load("", "download.csv", answering(answerNewKeys))
	d.expect("SELECT _id, name FROM people", "7,'Oak' 100,'Paper'")
}

func TestNewKeysLeaveNoChildBehind(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("name,_id,_uuid Oak,1,a Elm,2,b", fromServer)
	d.colleague("CREATE TABLE lab (id INTEGER PRIMARY KEY, home INTEGER, CONSTRAINT of FOREIGN KEY (home) REFERENCES people); INSERT INTO lab VALUES (1, 1)")
	d.refuse("", d.write("download.csv", "name,_id,_uuid\nOak,2,a\nElm,1,b\n"), answering(answerNewKeys), "ON UPDATE CASCADE")
	d.colleague("ALTER TABLE lab DROP CONSTRAINT of; ALTER TABLE lab ADD FOREIGN KEY (home) REFERENCES people ON UPDATE CASCADE")
	d.load("", "download.csv", answering(answerNewKeys))
	d.expect("SELECT name FROM lab JOIN people ON home = _id", "'Oak'")
}

func TestTimesAloneRaiseTheQuestionAndMoveNoRow(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("name,_id,_uuid,_submission_time Oak,1,a,mon", ImportOptions{Source: "people", Ignore: []string{"_uuid"}})
	d.download("name,_id,_uuid,_submission_time Oak,1,a,mon Elm,2,b,mon", fromServer)
	d.write("download.csv", "name,_id,_uuid,_submission_time\nElm,7,b,mon\nOak,8,a,mon\n")
	if choices := d.ask("", "download.csv", answering(answerNewKeys), AskKeys, "_uuid"); len(choices) != 1 {
		t.Fatalf("the choices are %+v", choices)
	}
}
