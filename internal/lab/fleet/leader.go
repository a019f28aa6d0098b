package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"tabletrail/internal/base/async"
)

// loseLeader freezes the bucket's leader in the middle of the window. Like a machine that is destroyed, it then closes
// no connection.
func (r *race) loseLeader(ctx context.Context) error {
	if !r.LoseLeader || !async.Pause(ctx, r.Window/2) {
		return nil
	}
	if r.site.host == nil {
		return errors.New("a run can lose the leader only of a bucket that it has started")
	}
	for i, node := range r.site.host.Nodes {
		metrics, err := readPage(ctx, "http://"+node.Addr+"/_metrics")
		if err != nil {
			return err
		}
		if strings.Contains(metrics, fmt.Sprintf("\nbucket_leader %d\n", i+1)) {
			r.logf("freezing %s, the leader", node.Name)
			node.Pause()
			return nil
		}
	}
	return errors.New("the bucket has no leader to lose")
}

func readPage(ctx context.Context, url string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(response.Body)
	return string(page), err
}
