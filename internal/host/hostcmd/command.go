// Package hostcmd is the command line of the stand-in host.
package hostcmd

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"tabletrail/internal/host/single"
)

// Command returns the bucket command, with its sub-commands.
func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bucket",
		Short: "Run a stand-in S3 host, as one node or a cluster",
		Long: `Run a stand-in S3 host. It speaks the part of S3 that tabletrail needs, keeps
what it acknowledges on disk, and can be made slow and flaky on purpose.

Requests must be signed with the key in AWS_ACCESS_KEY_ID and
AWS_SECRET_ACCESS_KEY. With no key set, it listens on loopback only and
accepts any request. A bucket is made at its first write.`,
		Example: `  tabletrail bucket serve --dir data --listen 127.0.0.1:9000
  tabletrail bucket cluster --nodes 3 --dir data --listen 127.0.0.1:9000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(serveCommand(), clusterCommand(), nodeCommand())
	return cmd
}

func serveCommand() *cobra.Command {
	var opts serverOptions
	cmd := &cobra.Command{
		Use:   "serve --dir DIR [--listen ADDR]",
		Short: "Serve a folder as an S3 host",
		Long: `Serve a folder as an S3 host. Once it is ready, it prints its URL on standard
output. /_status and /_metrics show what it is doing.`,
		Example: `  tabletrail bucket serve --dir data --listen 127.0.0.1:9000

  # A field link to a host that fails one request in fifty
  tabletrail bucket serve --dir data --rtt 150ms --down-mbit 10 --up-mbit 2 --faults 0.02`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx, stop := untilSignal(cmd.Context())
			defer stop()
			server, err := opts.listen()
			if err != nil {
				return err
			}
			defer server.listener.Close()
			store, err := single.Open(opts.dir)
			if err != nil {
				return err
			}
			server.announce(cmd.OutOrStdout())
			return errors.Join(server.serveClients(ctx, store), store.Close())
		},
	}
	opts.register(cmd)
	return cmd
}

func untilSignal(ctx context.Context) (context.Context, context.CancelFunc) {
	return signal.NotifyContext(ctx, os.Interrupt, syscall.SIGTERM)
}
