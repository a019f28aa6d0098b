// Command bucketload puts an S3 host under load.
//
//	bucketload history [flags] URL...   random requests, checked for linearizability
//	bucketload reads [flags] URL...     GETs a second
//
// Each URL is one of the host's nodes. The key comes from AWS_ACCESS_KEY_ID and
// AWS_SECRET_ACCESS_KEY. It leaves its objects behind, under load/ in the bucket.
package main

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"time"

	"tabletrail/internal/host/load"
	"tabletrail/internal/host/sigv4"
)

var errUsage = errors.New("usage: bucketload history|reads [flags] URL...; -h after the verb lists the flags")

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "bucketload:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 0 || args[0] != "history" && args[0] != "reads" {
		return errUsage
	}
	flags := flag.NewFlagSet(args[0], flag.ExitOnError)
	var (
		bucket  = flags.String("bucket", "test", "the bucket to write in")
		length  = flags.Duration("for", 30*time.Second, "how long to run")
		workers = flags.Int("workers", 16, "requests under way at once")
		timeout = flags.Duration("timeout", 2*time.Second, "give up on a request after this long")
		pause   = flags.Duration("pause", 0, "history: each worker's rest between requests")
		seed    = flags.Uint64("seed", 1, "history: fixes each worker's choices")
		gone    = flags.Int("gone", 0, "history: how many nodes will be destroyed, and needn't answer the last reads")
		out     = flags.String("out", "", "history: write every request and answer to this `file`, as JSON")
		objects = flags.Int("objects", 1000, "reads: how many objects")
		size    = flags.Int("size", 10<<10, "reads: each object's size in bytes")
	)
	if err := flags.Parse(args[1:]); err != nil || flags.NArg() == 0 || min(*workers, *objects, *size) < 1 {
		return errUsage
	}
	key, err := sigv4.FromEnvironment()
	if err != nil {
		return err
	}
	client := load.NewClient(key, *timeout)
	if args[0] == "history" {
		prefix := *bucket + "/load/" + rand.Text()
		return history(&load.Recorder{Client: client, Nodes: flags.Args(), Prefix: prefix, Workers: *workers, Pause: *pause, Seed: *seed, Gone: *gone}, *length, *out)
	}
	prefix := fmt.Sprintf("%s/load/reads-%d", *bucket, *size)
	return reads(load.Reads{Client: client, Nodes: flags.Args(), Prefix: prefix, Objects: *objects, Size: *size, Workers: *workers}, *length)
}

func history(r *load.Recorder, length time.Duration, out string) error {
	ctx, cancel := context.WithTimeout(context.Background(), length)
	defer cancel()
	r.Record(ctx)
	summary := load.Summarize(r.History())
	fmt.Printf("%+v\n", summary)

	ctx, cancel = context.WithTimeout(context.Background(), time.Minute+length)
	defer cancel()
	err := r.Audit(ctx)
	if out != "" {
		text, failure := json.Marshal(r.History())
		err = errors.Join(err, failure, os.WriteFile(out, text, 0o666))
	}
	if summary.Writes == 0 {
		err = errors.Join(err, errors.New("no write was acknowledged"))
	}
	if err = errors.Join(err, load.Check(r.History(), 5*time.Minute)); err == nil {
		fmt.Println("linearizable, and every key can be read")
	}
	return err
}

func reads(r load.Reads, length time.Duration) error {
	defer runtime.KeepAlive(make([]byte, 256<<20)) // or this side's collector is what gets measured
	if err := r.Fill(context.Background()); err != nil {
		return err
	}
	result, err := r.Run(context.Background(), length)
	fmt.Printf("%+v\n", result)
	return err
}
