package lite

import (
	"errors"
	"math/rand/v2"

	"tabletrail/internal/data/sqltext"
	"tabletrail/internal/data/table"
	"tabletrail/internal/data/value"
	"tabletrail/internal/storage/chunk"
)

// longestDrawnBlob is the most bytes that Draw gives for one call of randomblob.
const longestDrawnBlob = 1024

// Draw is the table.DefaultDrawer. In place of uuid, random and randomblob it puts values that follow from the column
// and the row's ID.
func Draw(c *table.Column, id []byte) (value.Value, error) {
	var edits []sqltext.Edit
	var drawn []value.Value
	seed := append([]byte(c.ID), id...)
	tokens := sqltext.Tokens(c.Default)
	for i, t := range tokens {
		switch {
		case t.Is("current_time", "current_date", "current_timestamp"):
			return value.Value{}, errors.New("it reads the clock")
		case !t.Is("uuid", "random", "randomblob") || i+1 == len(tokens) || !tokens[i+1].Is("("):
			continue
		}
		call, v := drawCall(t, seed)
		edits = append(edits, sqltext.Edit{From: t.Pos, To: tokens[i+1].End(), Text: call})
		drawn = append(drawn, v)
		seed = append(seed, 0)
	}
	expr, err := WithoutClock(sqltext.Splice(c.Default, edits))
	if err != nil {
		return value.Value{}, err
	}
	v, err := evaluate("SELECT "+expr, drawn...)
	if err != nil {
		return v, errors.New(Message(err))
	}
	return c.Type.Coerce(v)
}

// drawCall returns what takes the place of a function's name and opening bracket, and the value of its parameter.
func drawCall(function sqltext.Token, seed []byte) (call string, parameter value.Value) {
	chance := rand.NewChaCha8(chunk.Sum(seed))
	switch {
	case function.Is("uuid"):
		return "(?", table.DerivedUUID(seed)
	case function.Is("random"):
		return "(?", value.Int(int64(chance.Uint64()))
	default:
		blob := make([]byte, longestDrawnBlob)
		_, _ = chance.Read(blob) // it never fails
		return "substr(?, 1, ", value.Blob(blob)
	}
}
