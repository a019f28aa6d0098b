package files

import (
	"context"
	"fmt"
	"sync"

	"tabletrail/internal/files/grid"
)

// A copy that was cut off in its last value is still a valid file. Many programs write no last line end, so that is a sign
// only where the file should have had one.

// askCutLine returns a Question if an export or a download seems to end too early.
func (im *importer) askCutLine(ctx context.Context, d *draft) error {
	if f := im.feed; f != nil {
		f.next.EndsLine = d.Separator != 0 && !d.LacksLineEnd
	}
	isDownload := im.feed != nil && im.feed.past != nil && im.feed.past.last.EndsLine
	if !d.LacksLineEnd || !isDownload && d.labelAt < 0 || d.edits() == 0 || im.saysRespelled(answerWholeLine) {
		return nil
	}
	line, endsWithLabel, err := d.lastLine(ctx)
	if err != nil || endsWithLabel {
		return err
	}
	sign := "no " + grid.LabelColumn + " at its end, and no line end"
	if isDownload {
		sign = "no line end, unlike the source's last download"
	}
	return &Question{
		Kind:    AskRespelled,
		Why:     fmt.Sprintf("the file may be cut short, since its last line (%d) has %s: if so, get the whole file", line, sign),
		Choices: []Choice{{Text: "The file is whole", Answer: im.alsoRespelled(answerWholeLine)}},
	}
}

// lastLine returns that of the file's last row.
func (s *sheet) lastLine(ctx context.Context) (last int64, endsWithLabel bool, err error) {
	var mu sync.Mutex
	err = s.Scan(ctx, func() grid.Visitor {
		return func(line int64, cells []grid.Cell) error {
			mu.Lock()
			defer mu.Unlock()
			if line > last {
				last = line
				endsWithLabel = s.labelIn(cells) != nil && grid.BlankRow(cells[s.labelAt+1:])
			}
			return nil
		}
	})
	return last, endsWithLabel, err
}
