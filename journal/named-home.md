# A home is named, and not recognised

One home may have many addresses, and a copy of it must take no work. 0.5.0 told the two apart by the number and the times of a marker file. That failed both ways: copies passed on Samba, on a Mac's drive, by hard links and on MinIO, and a real home was refused on a Mac and after a failover. No such test can work, since a copy can be the same in every bit.

## The rule

A host with the home's identity is the home only at an address that somebody has named. These count:

- The addresses in the home's record, in any spelling: another path to one folder, or an endpoint with or without its scheme, port or last slash.
- An invitation's. The next swap adds it to the record.
- One at which this laptop had found the home, also with an earlier release. So an upgrade asks nothing.
- One that the user names with `remote home NAME --also`. The next swap adds it to the record.

Each of these holds for one naming of the home. At first an invitation's held for as long as the host kept its identity, but a restored copy keeps that too (X19).

An invitation's address, or one that the user names, must also have the marker file of the present naming. A former home lacks it, so it can't be opened again by mistake.

One guess is left. A laptop that has used an address since before homes were named, in 0.2.0, keeps it if the marker has its recorded time. A copy that was made then has no marker at all.

## The options

| option | result |
| --- | --- |
| Write a file at the new address, and look for it at a known one | Not built. A new clone has no known address, and two-way replication would pass. |
| Have a new laptop visit the recorded address | Not built. It would send the user's credentials wherever a manifest says. |
| Have `--also` check and write to the host at once | Not built. A reader's key can't write, and the next sync checks anyway. |

## The cost

Each address that is new to the survey takes one command, as when the home's folder is renamed. A usual sync makes no more requests. A person who names a backup with `--also` still makes a second home.

## A second remote at an unnamed address

Beside a remote for the home, a sync by such a remote that has nothing to send exits 0 and leaves the tables alone. It looks just like a visit to a stick that was copied from the home, which must not move them. That breaks no promise: it says `only read` and how to name the address, never `saved` or `up to date`, and its JSON has `up_to_date` false. `sync-at-an-unnamed-address-beside-the-home` checks that.
