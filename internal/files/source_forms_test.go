package files

import (
	"os"
	"path/filepath"
	"testing"
)

const (
	memberHeadings = "name,age,PARENT_KEY,KEY"
	ada            = " Ada,400,a,a/member[1]"
	bo             = " Bo,8,a,a/member[2]"
	movedDi        = " Di,7,c,c/roster/member[1]"
	allMembers     = "SELECT name, age FROM people_member ORDER BY 1"
)

// withMembers returns a source in which the office has corrected Ada's age.
func withMembers(t *testing.T, form string) *db {
	d := newDB(t, "SELECT 1")
	d.load("", d.zipped(map[string]string{"h.csv": form, "h-member.csv": memberHeadings + ada + bo}), fromServer)
	d.commit()
	d.colleague("UPDATE people_member SET age = 40 WHERE name = 'Ada'")
	return d
}

func TestAnUneditedSubmissionKeepsItsRepeats(t *testing.T) {
	for _, members := range []string{"", ada, " Di,7,c,c/member[1]"} {
		for _, mode := range []Mode{Update, Replace} {
			d := withMembers(t, "KEY,Edits a,0")
			for range 2 {
				d.load("", d.zipped(map[string]string{"h.csv": "KEY,Edits a,0 c,0", "h-member.csv": memberHeadings + members}), ImportOptions{Source: "people", Mode: mode})
				d.expect("SELECT name, age FROM people_member WHERE PARENT_KEY = 'a'", "'Ada',40 'Bo',8")
			}
			d.load("", d.zipped(map[string]string{"h.csv": "KEY,Edits a,1 c,0", "h-member.csv": memberHeadings + ada}), fromServer)
			d.expect("SELECT name, age FROM people_member WHERE PARENT_KEY = 'a'", "'Ada',40")
		}
	}
}

func TestARepeatThatHasMovedKeepsItsRowsWithoutAMark(t *testing.T) {
	d := withMembers(t, "KEY a")
	name := d.zipped(map[string]string{"h.csv": "KEY a", "h-member.csv": memberHeadings})
	d.answer("", name, fromServer, AskRepeat, "its rows stay")
	d.commit()
	d.load("", name, fromServer)
	d.load("", d.zipped(map[string]string{"h.csv": "KEY a c", "h-member.csv": memberHeadings + movedDi}), fromServer)
	d.expect(allMembers, "'Ada',40 'Bo',8 'Di',7")
}

func TestARepeatThatHasMovedKeepsItsRowsBesideAnEditWithoutAMark(t *testing.T) {
	d := withMembers(t, "KEY,village a,Oak")
	d.load("", d.zipped(map[string]string{"h.csv": "KEY,village a,Elm c,Ash", "h-member.csv": memberHeadings + movedDi}), fromServer)
	d.expect(allMembers, "'Ada',40 'Bo',8 'Di',7")
}

func TestTheOnlyRowOfARepeatNeverGoesUnasked(t *testing.T) {
	for _, c := range []struct{ before, after, answer, rows string }{
		{"KEY a", "KEY a", "its rows stay", "1"},
		{"KEY a", "KEY a", "were deleted", "0"},
		{"KEY,village a,Oak", "KEY,village a,Elm", "its rows stay", "1"},
		{"KEY,village a,Oak", "KEY,village a,Elm", "were deleted", "0"},
		{"KEY,Edits a,0", "KEY,Edits a,1", "its rows stay", "1"},
		{"KEY,Edits a,0", "KEY,Edits a,1", "were deleted", "0"},
		{"KEY,Edits a,0", "KEY,Edits a,0", "", "1"},
	} {
		d := newDB(t, "SELECT 1")
		d.load("", d.zipped(map[string]string{"h.csv": c.before, "h-member.csv": memberHeadings + ada}), fromServer)
		d.commit()
		name := d.zipped(map[string]string{"h.csv": c.after, "h-member.csv": memberHeadings})
		if c.answer != "" {
			d.answer("", name, fromServer, AskRepeat, c.answer)
			d.commit()
		}
		d.load("", name, fromServer)
		d.expect("SELECT count(*) FROM people_member", c.rows)
	}
}

func TestAnEditThatCameWithoutItsRepeatsStillRemovesARow(t *testing.T) {
	d := withMembers(t, "KEY,Edits a,0")
	d.download("KEY,Edits a,1", fromServer)
	d.load("", d.zipped(map[string]string{"h.csv": "KEY,Edits a,1", "h-member.csv": memberHeadings + ada}), fromServer)
	d.expect(allMembers, "'Ada',40")
}

func TestAnUneditedSubmissionKeepsItsAnswers(t *testing.T) {
	d := withMembers(t, "village,well,KEY,Edits Oak,dry,a,0 Elm,wet,b,0")
	const members = memberHeadings + " Ada,,a,a/member[1] Bo,,a,a/member[2]"
	d.load("", d.zipped(map[string]string{"h.csv": "village,well,KEY,Edits Oak,,a,0 Elm,,b,1", "h-member.csv": members}), fromServer)
	d.commit()
	d.load("", d.zipped(map[string]string{"h.csv": "village,well,KEY,Edits Oaks,,a,1 Elm,,b,1", "h-member.csv": members}), fromServer)
	d.expect("SELECT village, well FROM people", "'Oaks','dry' 'Elm',NULL")
	d.expect(allMembers, "'Ada',40 'Bo',8")
}

func TestANewMarkForNoValueEmptiesUneditedAnswers(t *testing.T) {
	d := newDB(t, "SELECT 1")
	d.download("age,KEY,Edits -99,a,0 5,b,0", fromServer)
	d.download("age,KEY,Edits -99,a,0 5,b,0", ImportOptions{Source: "people", Null: []string{"-99"}})
	d.expect("SELECT age FROM people", "NULL 5")
}

func TestAMarkIsNotBelievedBesideAChangedAnswer(t *testing.T) {
	d := withMembers(t, "KEY,Edits a,0")
	done := d.load("", d.zipped(map[string]string{"h.csv": "KEY,Edits a,0", "h-member.csv": memberHeadings + " Bo,400,a,a/member[1]"}), fromServer)
	if done.Conflicts == 0 {
		t.Fatalf("Ada's correction went to %s", d.sql(allMembers))
	}
}

func TestARepeatIsKnownByItsPath(t *testing.T) {
	for choice, want := range map[string]string{"the same table": "'Ada',40 'Bo',8 'Di',7", "of its own": "'Ada',40 'Bo',8"} {
		d := withMembers(t, "KEY,Edits a,0")
		const form, old = "KEY,Edits a,0 c,0", memberHeadings + ada + bo
		const moved = "sex,name,age,PARENT_KEY,KEY f,Di,7,c,c/roster/member[1]"
		d.answer("", d.zipped(map[string]string{"h.csv": form, "h-member~1.csv": old, "h-member~2.csv": moved}), fromServer, AskRepeat, choice)
		d.commit()
		d.expect(allMembers, want)
		for _, files := range []map[string]string{{"h-member~1.csv": moved, "h-member~2.csv": old}, {"h-member.csv": moved}} {
			files["h.csv"] = form
			if done := d.load("", d.zipped(files), fromServer); done.edits() > 0 {
				t.Fatalf("with %s, %v did %+v", choice, files, done.Counts)
			}
		}
	}
}

func TestAQuestionMayHaveTheNameOfAKey(t *testing.T) {
	for _, name := range []string{"key", "KEY", "parent_key", "PARENT_KEY"} {
		d := newDB(t, "SELECT 1")
		zip := d.zipped(map[string]string{"h.csv": "SubmissionDate,submissiondate,KEY,KEY mon,tue,x,a", "h-member.csv": name + ",PARENT_KEY,KEY 5,a,a/member[1]"})
		book := d.workbook("kobo KEY,_id,_index x,7,1", "member "+name+",_index,_parent_table_name,_parent_index 5,1,kobo,1")
		for range 2 {
			d.load("", zip, fromServer)
			d.load("", book, ImportOptions{Source: "kobo"})
		}
		d.expect("SELECT submissiondate_answer, people.KEY_answer, people_member."+name+"_answer FROM people JOIN people_member ON PARENT_KEY = people.KEY", "'tue','x',5")
		d.expect("SELECT kobo.KEY, "+name+"_answer FROM kobo JOIN kobo_member ON PARENT_KEY = _id", "'x','5'")
	}
}

func TestKobosPhotosAreFoundInTheirSubmissionsFolders(t *testing.T) {
	for _, folder := range []string{"media", "media/ana", "media/ana/attachments", "media/ana/attachments/9f"} {
		d := newDB(t, "SELECT 1")
		for name, content := range map[string]string{"a/1.jpg": "1", "b/1.jpg": "22", "b/kid1.jpg": "333", "before-the-edit/2.jpg": "4444", "a/3.jpg": "55555"} {
			path := d.path("media/ana/attachments/9f/" + name)
			d.ok(os.MkdirAll(filepath.Dir(path), 0o700))
			d.write(path, content)
		}
		name := d.workbook("people photo,_id,_uuid,_index 1.jpg,1,a,1 1.jpg,2,b,2 2.jpg,3,c,3 3.jpg,4,d,4", "member photo,_index,_parent_table_name,_parent_index kid(1).jpg,1,people,2")
		d.load("", name, ImportOptions{Source: "people", Files: d.path(folder), Types: map[string]string{"photo": "FILE"}})
		d.expect("SELECT photo ->> 'size' FROM people UNION ALL SELECT photo ->> 'size' FROM people_member", "1 2 4 NULL 3")
	}
}
