# What the root package holds

The root package had 79 files and 10,200 lines beside its tests. Revoking, reclaiming, the push gate and the whole of a sync were private methods of `DB`, so a newcomer could not tell the API from its workings.

It now has 25 files beside `doc.go`, and 5,600 lines, much of which is public types and their comments. The mechanisms are packages under `internal/laptop`.

## The options

The last was built, and left 33 files. Seven small ones were then joined to the thing that they serve, such as `search.go` to `table.go`.

- **Join the files.** That gives the same count, and leaves every mechanism free to call every other.
- **Move the types too, and leave aliases.** That repeats nothing. But `go doc` shows neither the fields nor the methods of an alias, and it is the API's reference.
- **Keep the public types, and convert.** Each package returns what is natural to it, such as a `*history.Commit`. The price is about 500 more lines, and a new option or result needs a field in two places.

## What it showed

The mechanisms had a cycle. A sync ends by revoking the keys that arrived late, that shares the members, and sharing them is a sync. So `roster` only finds and commits such keys, and `syncing` has `ShareMembers`.

The tests could move only once their fixtures were a package, `lab/apitest`. They still drive the public API. `history_index_test.go` stays in the root, since it makes a `State` of work that was never saved.

## Dead code after the redesigns

We expected much, and the search saved only 38 lines. `deadcode -test ./...` listed nothing. A search by types found two wrappers that only tests and the lab called, and a few fields and parameters that nothing read or varied. Most of what `duplicates` lists outside tests is imports, and the fields that the API repeats. Five small helpers stood in several places, and are now written once.
So `data` and `files` are large because of what they do, and only removing features would shrink them.
