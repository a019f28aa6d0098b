# The stand-in host as a cluster

Local figures come from a shared, busy 32-core machine. The others come from 2-core virtual machines on a tunnelled network.
Current figures are in docs/benchmarks.md.

## A disk that may be old

Raft assumes that a node remembers its votes and the entries it accepted. A node restored from a backup doesn't, and can't tell.
With the protection below removed, the tests show both results. After a write on two of three nodes, the rolled-back holder and the third
node formed a majority and served the overwritten value with status 200. Under load, a rolled-back node died with
`tocommit(232) is out of range`, because the leader still believed its old progress.

| option, by reasoning only | why not |
| --- | --- |
| treat only an empty disk as suspect | an old one looks healthy |
| rejoin as a non-voter until a leader has brought it up to date | after a power cut every node is a non-voter, and there is no leader |
| ask the others for their logs, then vote only for a candidate as complete | an acceptance sent before the crash can still complete a majority after the asking |
| give each start a number, and carry everyone's numbers on each message | closes that gap, but touches every message, and a rolled-back node can't count its starts |

What we do, at every start: ask enough nodes for their terms, make them move two terms past the highest, and copy the longest of their
logs. The new term kills anything that the node said before, and also resets the leader's idea of its progress. "Two" is enough only because
a pre-vote for term T now raises its receiver to T-1, so no node's real term can run far ahead of a majority's. Nodes answer these
questions from disk while they are still starting, which is what lets a whole cluster come back.

It costs an election at each start; the deposed leader stands again at once. An empty node answered 76 ms after it was started, with
1,226 objects in the cluster, and had its 758 bodies after 0.9 s. It also costs availability: of three nodes, one dead and one restarted
must refuse, since that looks exactly like the losing case above. We chose safety, and the manual recommends five.

This needs Raft with the disk and network left to us, so the library is etcd's. It adds about 0.6 ms to start-up.

## Bodies go around the log

In the log, every body would be on every node and in every snapshot. So a body goes to three nodes first, and only its name is proposed.
That leaves bodies which nobody names, and deleting those by age would race with a proposal that commits late. Instead a body's name holds
the log index at which it was written, and the log holds a horizon below which a put is refused. A clock only decides when to move the horizon.

A proposal names the term that it is for, and is ignored in any other. So a node can send it again after a change of leader, with no
table of past requests. Reads share one read-index check at a time for each node; there are no leases, so a paused leader can't answer
from the past.

## Large reads did not scale

The first version (9a0e282) cached only bodies under 256 KiB, and relayed larger ones from an owner for every request. We expected more
nodes to serve more. Three nodes hold everything locally, though, and a relay costs a receive and two sends.

| 1 MB objects, MB/s, one run each | 3 nodes | 5 | 9 |
| --- | --- | --- | --- |
| relayed, 100 objects | 850 | 677 | 914 |
| cached in 256 KiB pieces, 100 objects | 897 | 1,016 | 1,345 |
| cached in pieces, 1,000 objects, which don't fit | 785 | 664 | 772 |

Laptops all want the same newest packs, so the cache is the case that matters. Pieces also replaced the relay's resume logic, and let
every answer between nodes be signed whole. Uncached reads still don't gain: the client would have to go to an owner itself.
Small reads grow by 1.7 times from three nodes to nine, not by 3. We did not find out whether the leader's checks or the clients' tunnels are the limit.

## Small reads are limited by their callers

Five nodes had been measured at 5,300 reads a second, against 23,200 for one. That would have limited a storm of 3,000 laptops, so I meant to pace the read checks.
But a caller waits for a check before its next request, and so few callers measure that wait. The more there are, the more share each check.

| `lab bucketload reads --objects 50 --for 6s` | callers | reads a second | the servers' CPU for a read |
| --- | --- | --- | --- |
| one node | 16 | 9,000 | 190 µs |
| | 512 | 14,500 | 130 µs |
| five nodes | 16 | 2,400 | 1,120 µs |
| | 64 | 6,200 | 390 µs |
| | 512 | 16,000 | 140 µs |

Each is one run at eed2e1ef, on 32 cores with a load of 200. A storm has hundreds of requests under way, so nothing was changed.

## What the tests found

- A byte flipped in a 270 KB copy reached the client, since only small bodies were checked. Copies now end in a CRC for each piece.
- A removed file was noticed only when a read opened it, so an empty body stayed on two disks. The repair pass now lists the folder.
- We removed five safeguards in turn. The fault tests caught three: the rejoin, the copy of the log, and the read check. They missed the
  fence and the two-disk rule, which need rare timing, and each now has a direct test. No test stages the race that the fence exists for;
  it rests on the argument in rejoin.go.
- The first run with the leader destroyed failed its audit, after 45 groups in 90 s. The audit was at fault: it sent every fifth read to
  the destroyed machine and waited 2 s. It now leaves a silent node out, with the same reads and deadline. Two later runs passed, with
  outages of 0.76 and 1.0 s.
- One process served 8,000 GETs a second on 64 connections, and we suspected opening a file for each. It was the garbage collector on a heap
  of a few megabytes, in both programs: raising `GOGC` gave 25,000 in the load tool alone and 57,000 in both. Each now holds some untouched ballast.

## The next limit

A snapshot is JSON, made on the log's goroutine: 2.2 s at a million objects, which is longer than an election's timeout. The catalog's tree can
be cloned cheaply, so the cure is to encode a clone elsewhere. A starting node that is behind copies the whole snapshot, where the missing entries would often do.

## Replacing a file on Windows

Under Wine, the single server's test of racing swaps failed now and then with "Access denied". Without POSIX renames, Windows won't replace a file that is open, and a reader had the manifest open.
A crew's `bucket serve` on such a disk would have answered some swaps with errors. A new name for each version would mend it, but changes the stored format. So an object of up to 256 KiB is read and closed under its lock.
A larger one that is replaced while it is read can still fail there, and the client then tries again.
