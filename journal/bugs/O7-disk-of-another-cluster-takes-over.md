# O7: a node on the disk of a former cluster took the new one over

The tester of the operator's tools, a model, found it. It is [K8](K8-disk-of-another-cluster-takes-over.md), which has the account.
