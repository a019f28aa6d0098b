// Package syntax parses queries, views, INSERT, UPDATE and DELETE by SQLite's grammar. Each node says where it lies
// in the text, so that a rewrite edits the text and leaves the rest as it was written.
//
// It checks the grammar alone. Whether a statement makes sense is for SQLite to say.
package syntax

import "tabletrail/internal/data/sqltext"

// A Span is the bytes of a statement from From up to To. A clause that is left out has the zero Span.
type Span struct{ From, To int }

// In returns the span's part of the statement.
func (s Span) In(sql string) string { return sql[s.From:s.To] }

// A Query is one SELECT or VALUES, or several that UNION, EXCEPT or INTERSECT combine.
type Query struct {
	Span
	Implied bool // it stands for the name of a table after IN
	With    []*CTE
	Cores   []*Core
	// Compares says that some cores are joined by another operator than UNION ALL.
	Compares bool
	OrderBy  []*Expr
	Limit    []*Expr // with the offset, in the order written
}

// A CTE is a table that WITH defines.
type CTE struct {
	Name    string
	Columns []string
	Query   *Query
}

// A View is a CREATE VIEW statement.
type View struct {
	Name    Span
	Columns []string
	Query   *Query
}

// A Core is one SELECT, without ORDER BY and LIMIT, or one VALUES.
type Core struct {
	Distinct bool
	Results  []*Result
	Sources  []*Source
	From     Span // the clause, with its keyword
	Where    *Expr
	GroupBy  []*Expr
	Having   *Expr
	Windows  []*Expr // all that are in the WINDOW clause
	Rows     [][]*Expr
}

// A Result is a result column, or a star.
type Result struct {
	Expr  *Expr  // nil for a star
	Table string // what qualifies a star
	Star  Span   // with its qualifier
	Alias string
	// Aliased tells an empty alias from none. Without one, SQLite names a column for its Text.
	Aliased bool
	Text    string
}

// Name returns the name that an outer query knows a result other than a star by.
func (r *Result) Name() string {
	switch e := r.Expr.Uncollated(); {
	case r.Aliased:
		return r.Alias
	case e.Kind == Column:
		return e.Name()
	default:
		return r.Text
	}
}

// A Source is an item of a FROM clause: a table or view, a table-valued function, a query, or a join in brackets.
type Source struct {
	Span // without its join's keywords and condition
	Join Join

	Schema, Name string
	NameSpan     Span // of both
	Function     bool
	Args         []*Expr
	Query        *Query
	Nested       []*Source

	Alias   string // or else the Name
	Aliased bool
	Indexed bool // it has INDEXED BY or NOT INDEXED
	On      *Expr
	Using   []string
}

// A Join says how a Source is joined to those before it. A full join is both left and right.
type Join struct {
	Left, Right, Natural bool
	Sharing              Span // the word NATURAL, or the USING clause
}

// Kind says what an Expr is.
type Kind uint8

// The kinds of expression, each with the fields that it uses.
const (
	Literal   Kind = iota // Token, which may be NULL or CURRENT_DATE and its like
	Param                 // Token
	Column                // Token is the name, and Table may qualify it. TRUE and FALSE are names too
	Function              // Token is the name; Args, Call
	Operation             // Op, Args
	Collate               // Args[0]
	Cast                  // Args[0]
	Case                  // Args; with Op "OF", the first is compared with each WHEN
	Row                   // Args
	In                    // Op is IN or NOT IN; Args[0] is in the other Args, or in Query
	Subquery              // Query
	Exists                // Query
)

// An Expr is an expression. Brackets around it make no node, but are part of its Span.
type Expr struct {
	Span
	Kind  Kind
	Token sqltext.Token
	Table string
	Op    string // in upper case, with one spelling for each operator
	Args  []*Expr
	Query *Query
	Call  *Call
}

// A Call is what a function's call has besides its name and arguments. count(*) has no arguments.
type Call struct {
	Distinct bool
	OrderBy  []*Expr
	Close    int // the offset of the bracket that ends the arguments
	Filter   *Expr
	Over     bool
	Window   []*Expr
	End      int // the offset after FILTER and OVER
}

// Name returns the name of a column or a function.
func (e *Expr) Name() string { return e.Token.Unquoted() }

// IsString reports whether the expression is text in quotes.
func (e *Expr) IsString() bool { return e.Kind == Literal && e.Token.Kind == sqltext.String }

// Verb says what a Write does.
type Verb string

// The verbs. REPLACE is INSERT OR REPLACE.
const (
	Insert Verb = "INSERT"
	Update Verb = "UPDATE"
	Delete Verb = "DELETE"
)

// A Write is an INSERT, UPDATE or DELETE.
type Write struct {
	Verb Verb
	With Span
	Or   string // the word after OR, in upper case
	// Alias is what expressions call the table, which is its name unless AS gives another.
	Table, Alias string

	Columns []string
	Source  *Query // nil for DEFAULT VALUES. Its tree has only the first row of each VALUES
	Upserts []Upsert

	Set       []Assignment
	From      Span // without its keyword, as is Returning
	Where     *Expr
	Returning Span
	Limit     Span // ORDER BY and LIMIT, with those words
}

// An Assignment sets one column to an expression, or several to a subquery's first row.
type Assignment struct {
	Columns []string
	Expr    *Expr
}

// An Upsert is an ON CONFLICT clause. Without Set it does nothing, and without Target it applies to any collision.
type Upsert struct {
	Target []string
	Set    []Assignment
	Where  *Expr
}
