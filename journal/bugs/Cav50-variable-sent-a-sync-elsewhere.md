# Cav50: a variable sent a sync to the standby

The tester of outside services, a model, found it. Ana's remote named the home's endpoint, and `AWS_ENDPOINT_URL` named a standby. Her sync went there, and said `saved`.

The environment won over a remote's own endpoint, for all of a laptop's remotes at once. Now it serves only those that have none, on all three kinds of bucket. That also ends B12, where a camp's server was sought at the home's endpoint.

A user's own token used to go to an invitation's endpoint if any variable named one, since that was then used in its place. Now the variable must name that very endpoint.

`variable-sends-a-sync-to-the-standby.sh` and `camp-server-is-said-to-have-lost-changes.sh` show it. Whoever relied on the old order runs `remote set --endpoint` once.
