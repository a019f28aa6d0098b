package syncing

import (
	"context"
	"fmt"

	"tabletrail/internal/laptop"
	"tabletrail/internal/laptop/erasing"
	"tabletrail/internal/remote"
)

// obey ends a sync. It destroys what has been erased, and tells the host so. news counts the requests that the sync has heeded already.
func obey(ctx context.Context, l *laptop.Laptop, host *remote.Client, report *Report, news int) {
	more, err := erasing.Obey(ctx, l.Repo)
	if news += more; news > 0 && err == nil {
		report.Notes = append(report.Notes, fmt.Sprintf("destroyed on this laptop the values that curators have erased (requests: %d)", news))
	}
	if err == nil && report.AtHome && ctx.Value(keepingUp{}) == nil {
		var committed bool
		if committed, err = erasing.PutBack(ctx, l); committed {
			_, err = ShareMembers(context.WithValue(ctx, keepingUp{}, true), l)
		}
	}
	if err != nil {
		report.Notes = append(report.Notes, fmt.Sprint("erased values may be left on this laptop, and the next sync tries again: ", err))
	}
	report.Notes = append(report.Notes, erasing.Reminders(ctx, l)...)
	_ = erasing.Report(ctx, host) // a key that can only read fails here, and the laptop then counts as behind
}
