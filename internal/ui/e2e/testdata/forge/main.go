// Forge stands for a member who has changed the program. It puts the head of the database in a folder on its host's
// main, whatever the rules say.
package main

import (
	"context"
	"log"
	"os"

	"tabletrail/internal/remote/dial"
	"tabletrail/internal/repo"
)

func main() {
	if err := forge(context.Background(), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func forge(ctx context.Context, dir string) error {
	r, err := repo.Open(dir, repo.Options{})
	if err != nil {
		return err
	}
	defer r.Close()
	w, err := r.View()
	if err != nil {
		return err
	}
	host, err := dial.Host(ctx, r, repo.Origin, nil)
	if err != nil {
		return err
	}
	_, err = host.Push(ctx, "main", w.Head)
	return err
}
