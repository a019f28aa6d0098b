package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/pkg/browser"
	"github.com/spf13/cobra"

	"tabletrail/internal/ui"
)

func (a *app) uiCommand() *cobra.Command {
	var port uint16
	var noBrowser bool
	var idle time.Duration
	cmd := &cobra.Command{
		Use:   "ui [--port N] [--no-browser]",
		Short: "Open the database in a web page",
		Long: `Open a page in your browser to browse and edit tables, import spreadsheets, sync, and settle clashes.
Outside a database, the page lists your surveys, and offers to join or make one. It runs until you press Quit or Ctrl-C.

The page is served to this computer alone. Its address is printed, and holds a secret that is new each time.`,
		Example: "  tabletrail ui\n  tabletrail -C rivers ui --no-browser --port 8080",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			server, err := ui.Listen(a.dir, int(port))
			if err != nil {
				return err
			}
			server.Idle = idle
			if err := a.report(map[string]string{"url": server.URL()}, "%s", server.URL()); err != nil {
				return fmt.Errorf("can't print the page's address: %w", err)
			}
			a.tell("Leave this window open while you use the page. Ctrl-C stops it.")
			if !noBrowser {
				go a.openBrowser(server.LaunchURL())
			}
			return server.Serve(cmd.Context())
		},
	}
	cmd.Flags().Uint16Var(&port, "port", 0, "listen on the port with this `number`, in place of any free one")
	cmd.Flags().BoolVar(&noBrowser, "no-browser", false, "only print the address")
	cmd.Flags().DurationVar(&idle, "idle", 0, "stop once no page has asked for anything for this long, such as 24h")
	return cmd
}

// openBrowser may not return until the browser is closed.
func (a *app) openBrowser(url string) {
	browser.Stdout = io.Discard
	browser.Stderr = io.Discard
	if err := browser.OpenURL(url); err != nil {
		a.tell("No browser could be opened, so copy the address into one.")
	}
}
