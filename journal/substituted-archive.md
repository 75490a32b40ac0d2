# `cross-check` accepted a substituted history

## Found

A model that tested the audit started an organization alone on empty disks, let it certify a second, shorter history, and handed in that
archive. `cross-check` printed `VALID`, although a peer's archive held certificates that contradict it. The same trick hid a plant's 40 MW
in two finalized rounds.

## Cause

The audit compared only the last certificate that a peer had accepted, and compared nothing if that lay beyond the sender's archive.

## Fix

`OneLogAudit` reads each receiver's archive backward to the last certificate within the sender's archive, and compares that one. This was the
proposed fix, and it is not enough: a slice carries only its last block's certificate, so a fork after that point goes unseen. The audit also checks that

- the first slice beyond the archive starts with exactly the batches that the archive has sent since,
- a header at the next height names the archive's last header as its predecessor, and
- peers agree with each other on the headers and outcomes that lie beyond the archive.

## Test

`ForkedLogTest` has one case for each comparison of headers and batches; that of outcomes has none. `findsNoViolationWhereverOneArchiveEnds`
still cuts each honest archive at every height.

## Cost and limit

The audit reads a receiver's archive a second time, back to its last slice from the quietest peer. That was not measured. A fork that
differs in nothing that a peer received cannot be told from an early copy, and its later outcomes count as in flight.
