package play

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"tabletrail/internal/lab/model"
)

// An editor writes the SQL for one edit of some tables. It returns nothing if the edit makes no sense there.
type editor struct {
	*world
	tables
	// inFile says that the tables are in a file, where nothing is added and no definition changes.
	inFile bool
	// committed are the tables of the last commit.
	committed tables
	// t and row are what the edit's first argument names, and arg is its second. "site2" is the site with the key 2,
	// "sample2" and "note2" are the second by age, and "sites" is the table alone.
	t        *table
	row      model.Row
	key, arg string
}

// edits are the ways to change rows. [alterations] change definitions.
var edits = map[string]func(editor) string{
	"edit":    editor.edit,    // edit ROW [COLUMN]: a new value in a plain cell
	"agree":   editor.agree,   // agree ROW [COLUMN]: the value that anyone last wrote there
	"clear":   editor.clear,   // clear ROW [COLUMN]: NULL
	"reset":   editor.reset,   // reset ROW: the default of d
	"add":     editor.add,     // add ROW: n = n + a new sighting
	"less":    editor.less,    // less ROW: n = n - its newest sighting, which nobody else takes away so
	"type":    editor.typeIn,  // type ROW: n = a new number
	"count":   editor.count,   // count ROW: n = its sightings and a new one, typed as one number
	"insert":  editor.insert,  // insert siteKEY, or sites for a made-up key, or notes or labels
	"sample":  editor.sample,  // sample SITE: a new child
	"jar":     editor.jar,     // jar SAMPLE: a new grandchild
	"delete":  editor.delete,  // delete ROW, and its children
	"move":    editor.move,    // move ROW KEY, with its children
	"replace": editor.replace, // replace SITE KEY: a move that deletes the site which has that key
	"swap":    editor.swap,    // swap SITE KEY: two sites exchange keys
	"recode":  editor.recode,  // recode SITE KEY: the code that goes with that key, exchanged with any site that has it
	"rehome":  editor.rehome,  // rehome SAMPLE KEY: to the site with that key, or rehome JAR NUMBER: to that sample

	"respell": editor.respell, // respell SITE: its code in the other case
	"zero":    editor.zero,    // zero ROW: n = 0
	"upsert":  editor.upsert,  // upsert ROW: add, written as an INSERT that meets the row
	"recount": editor.recount, // recount ROW [WAY]: its count is emptied in one of the [emptyings], and as many are added again

	"reenter": editor.reenter, // reenter ROW: REPLACE, with a new row under its key
	"again":   editor.again,   // again ROW: it is deleted, and typed in just as it was committed
	"derive":  editor.derive,  // derive siteKEY: insert, written as a query of the table
	"purge":   editor.purge,   // purge SITE: delete, by a cascading foreign key that is there for that statement alone
}

func isEdit(verb string) bool { return edits[verb] != nil || alterations[verb] != nil }

// sql returns the statements for an edit such as "move site1 3".
func (w *world) sql(edit string, now, committed tables) string {
	return editor{world: w, tables: now, committed: committed}.statements(edit)
}

func (w *world) sqlInFile(edit string, now tables) string {
	return editor{world: w, tables: now, inFile: true}.statements(edit)
}

func (e editor) statements(edit string) string {
	words := append(strings.Fields(edit), "", "", "")
	name := strings.TrimRight(words[1], "0123456789")
	e.key, e.arg = words[1][len(name):], words[2]
	e.t = e.table(strings.TrimSuffix(name, "s") + "s")
	i, _ := strconv.Atoi(e.key)
	if name == "site" {
		e.row = e.t.where(model.Key, e.key)
	} else if i > 0 && i <= len(e.t.rows) {
		e.row = e.t.rows[i-1]
	}
	switch {
	case e.t.name == "" || e.sightings >= model.MostSightings-reserve:
		return ""
	case alterations[words[0]] != nil && !e.inFile:
		return alterations[words[0]](e)
	case edits[words[0]] != nil && (e.row != nil || words[0] == "insert" || words[0] == "derive"):
		return edits[words[0]](e)
	default:
		return ""
	}
}

// reserve is how many sightings are kept for answers.
const reserve = 4

// fresh returns text that no cell has had. Its number has two digits, so that names sort by age.
func (w *world) fresh(prefix string) string {
	w.values++
	return fmt.Sprintf("%s%02d", prefix, w.values)
}

// sighting returns an amount that no count has had.
func (w *world) sighting() int64 {
	w.sightings++
	return model.Sighting(w.sightings - 1)
}

// set assigns to one cell of the row.
func (e editor) set(column, expression string) string {
	if e.t.column(column) == "" {
		return ""
	}
	return fmt.Sprintf("UPDATE %s SET %s = %s WHERE tag = '%s';", e.t.name, e.t.column(column), expression, e.row[model.Name])
}

// write is set for a value, which it remembers for agree.
func (e editor) write(column, value string) string {
	e.lastWritten[e.row[model.Name]+column] = value
	return e.set(column, "'"+value+"'")
}

func (e editor) edit() string {
	column := cmp.Or(e.arg, "v")
	if column == model.Count {
		return ""
	}
	return e.write(column, e.fresh(column))
}

func (e editor) agree() string {
	column := cmp.Or(e.arg, "v")
	if value := e.lastWritten[e.row[model.Name]+column]; value != "" {
		return e.write(column, value)
	}
	return ""
}

func (e editor) clear() string { return e.set(cmp.Or(e.arg, "v"), "NULL") }

func (e editor) reset() string { return e.set("d", "'"+usual+"'") }

// plus returns the row's count with a new sighting, and that sighting.
func (e editor) plus() (sum string, amount int64) {
	count, _ := strconv.ParseInt(e.row[model.Count], 10, 64)
	amount = e.sighting()
	return strconv.FormatInt(count+amount, 10), amount
}

func (e editor) add() string {
	if e.row[model.Count] == "" {
		return ""
	}
	sum, amount := e.plus()
	e.lastWritten[e.row[model.Name]+model.Count] = sum
	if !e.inFile {
		e.model.Add(amount)
		e.added[amount] = true
	}
	return e.set(model.Count, fmt.Sprintf("%s + %d", e.t.column(model.Count), amount))
}

func (e editor) less() string {
	count, _ := strconv.ParseInt(e.row[model.Count], 10, 64)
	for i := e.sightings - 1; i >= 0; i-- {
		if amount := model.Sighting(i); count&amount != 0 && e.added[amount] {
			delete(e.added, amount)
			e.subtracted = append(e.subtracted, strconv.FormatInt(amount, 10))
			return e.set(model.Count, fmt.Sprintf("%s - %d", e.t.column(model.Count), amount))
		}
	}
	return ""
}

func (e editor) typeIn() string { return e.write(model.Count, strconv.FormatInt(e.sighting(), 10)) }

func (e editor) count() string {
	sum, _ := e.plus()
	return e.write(model.Count, sum)
}

// insertRow adds a row with new values, and with these in the columns that the table has.
func (e editor) insertRow(t *table, cells model.Row) string {
	columns, values := e.newRow(t, cells)
	return fmt.Sprintf("INSERT INTO %s (%s) VALUES (%s);", t.name, columns, values)
}

// newRow returns the two lists of such a statement.
func (e editor) newRow(t *table, cells model.Row) (columns, values string) {
	cells[model.Name] = e.fresh(letters[stem(t.name)])
	cells["v"] = e.fresh("v")
	cells[model.Count] = strconv.FormatInt(e.sighting(), 10)
	var names, quoted []string
	for _, c := range t.columns {
		if value := cells[stem(c.Name)]; value != "" {
			names = append(names, c.Name)
			quoted = append(quoted, "'"+value+"'")
		}
	}
	return strings.Join(names, ", "), strings.Join(quoted, ", ")
}

func codeOf(key string) string { return "code" + key }

func (e editor) insert() string {
	switch {
	case stem(e.t.name) == notes || stem(e.t.name) == labels:
		return e.insertRow(e.t, model.Row{})
	case stem(e.t.name) != sites || e.row != nil:
		return ""
	default:
		return e.insertRow(e.t, model.Row{model.Key: e.key, model.Code: codeOf(cmp.Or(e.key, e.fresh("")))})
	}
}

// sample numbers a site's samples from 1 if the site is part of their key. Otherwise each has a key of its own.
func (e editor) sample() string {
	t := e.table(samples)
	if stem(e.t.name) != sites || t.name == "" {
		return ""
	}
	reference := e.row[e.referred]
	key := 100 + e.values
	if e.story.has(childKey) {
		key = 1
		for _, row := range t.rows {
			id, _ := strconv.Atoi(row[model.Key])
			if strings.EqualFold(row[model.Parent], reference) {
				key = max(key, id+1)
			}
		}
	}
	return e.insertRow(t, model.Row{model.Key: strconv.Itoa(key), model.Parent: reference})
}

func (e editor) jar() string {
	if stem(e.t.name) != samples || e.table(jars).name == "" {
		return ""
	}
	cells := model.Row{model.Key: strconv.Itoa(100 + e.values), model.Parent: e.row[model.Parent], ofSample: e.row[model.Key]}
	return e.insertRow(e.table(jars), cells)
}

// hasSamples reports whether the row is a site, and the table of its children is there.
func (e editor) hasSamples() bool { return stem(e.t.name) == sites && e.table(samples).name != "" }

func (e editor) deleteChildren(site model.Row) string {
	if !e.hasSamples() || e.onDelete() != "" {
		return ""
	}
	t := e.table(samples)
	return fmt.Sprintf("DELETE FROM %s WHERE %s = '%s'%s;", t.name, t.column(model.Parent), site[e.referred], e.collation())
}

func (e editor) delete() string {
	return e.deleteChildren(e.row) + fmt.Sprintf("DELETE FROM %s WHERE tag = '%s';", e.t.name, e.row[model.Name])
}

// change gives a row another key or code, and takes its children along.
func (e editor) change(row model.Row, column, from, to string) string {
	e.row = row
	statement := e.set(column, "'"+to+"'")
	if statement == "" || column != e.referred || !e.hasSamples() || e.story.has(cascade) {
		return statement
	}
	t := e.table(samples)
	return statement + fmt.Sprintf("UPDATE %s SET %s = '%s' WHERE %[2]s = '%[4]s'%[5]s;", t.name, t.column(model.Parent), to, from, e.collation())
}

// exchange gives the row a value, and its old one to any row that has that value.
func (e editor) exchange(column, value string) string {
	old, other := e.row[column], e.t.where(column, value)
	switch {
	case strings.EqualFold(old, value):
		return ""
	case other == nil:
		return e.change(e.row, column, old, value)
	default:
		const spare = "99"
		return e.change(other, column, value, spare) + e.change(e.row, column, old, value) + e.change(other, column, spare, old)
	}
}

func (e editor) move() string { return e.change(e.row, model.Key, e.row[model.Key], e.arg) }

func (e editor) replace() string {
	other := e.t.where(model.Key, e.arg)
	if other == nil || e.arg == e.row[model.Key] {
		return ""
	}
	return e.deleteChildren(other) + strings.Replace(e.move(), "UPDATE", "UPDATE OR REPLACE", 1)
}

func (e editor) swap() string {
	if e.t.where(model.Key, e.arg) == nil {
		return ""
	}
	return e.exchange(model.Key, e.arg)
}

func (e editor) recode() string { return e.exchange(model.Code, codeOf(e.arg)) }

func (e editor) rehome() string {
	if stem(e.t.name) == jars {
		return e.rehomeJar()
	}
	site := e.table(sites).where(model.Key, e.arg)
	if site == nil {
		return ""
	}
	return e.set(model.Parent, "'"+site[e.referred]+"'")
}
