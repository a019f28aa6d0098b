# T1: a photo that a busy backup missed was never put back

Found by the tester of the operator's tools, a model. The backup's log named a shipment that the backup lacked. The recovery believed the log, so no laptop sent the photo again, and `files drop` deleted its last copy.

A recovery and `verify --remote --repair` now list each shipment, and write an entry of the kind Lost for what is gone. That alone did nothing, since a file counted as lost only if no shipment had it. Such an entry now takes its files out of the earlier shipment of the same name.
Readers still try that shipment, in case somebody copies the pieces back. A piece with wrong bytes is not written off, since a bad link can show the same.

`photo-missing-from-a-busy-backup-is-never-put-back.sh` shows it. It costs a recovery two requests for each shipment, and a sync none.
