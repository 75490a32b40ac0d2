# Transferring the state

## Problem

An empty replica executed the whole history: 36 s for 13 million events, and hours after a year, during which a group of three
has no slack. The target is to serve within 10 s at 100 million events.

## Options

Only the chosen ones were built.

| Question | Option | Why or why not |
| --- | --- | --- |
| What to send | Rows | Hashing could overlap the download. But the source decompresses everything, the receiver compacts it, and rows outside the digest lose their checksums |
| | **RocksDB's files** | The source makes hard links and reads bytes. A new index needs no code here |
| How to install | Replace the state in the running replica | Every cache and projection needs a reload path. A forwarded command whose block was skipped would execute twice |
| | Copy before the replica starts | No status meanwhile, and no help for a running replica after a long partition |
| | **Restart inside the process** | Reuses the path of every start. The API is down for 0.2 s |
| Rows outside the digest | Rebuild them | Needs the whole archive |
| | Have a second replica confirm their hash | Needs both others at one height, and the rows differ legitimately: the stream index keeps obsolete ones, and the round feed starts at each replica's upgrade |
| | **The source's original checksums** | The batch count and the digest show that the copy has exactly the batches up to its height. A row that was already wrong when the source wrote it is copied |
| Which blocks are missing | A marker file | One more file that can be lost |
| | **Only a complete segment has an index file** | A start sees it in the file names. It also finds deleted segments without a scrub |

The restart is a recovery, and with one of three replicas dead it could not finish. Skipping the handshake would be sound, since
the process knows that its disk is intact, but it would be a second way into the group. The replica instead probes the others, and
executes blocks for as long as they do not answer. One that dies in the half second after that probe still blocks the group, as it
does during any restart.

A transfer skips blocks that the replica's own log may have helped to commit, so the log keeps them until the archive has them.

## Measurements

One organization of 3 with 20.8 million pledges, about 101 million events, a state of 1.8 GB and an archive of 4.3 GB. The
load generator gave the resources no schedules, which exceed the memory limit over so long a run. All processes shared 8 cores of a
32-core machine that other work also used; "load" is its load average. Seconds, from single runs:

| Step | From the first request to the restart | Load |
| --- | --- | --- |
| One thread reads the store, for the name index and again for the digest; 64 million events | 17.1 | 81 |
| Both in parallel over key ranges of 4 MiB; 101 million events from here on | 11.8 and 18.5 | 45 |
| Also syncs beside the download, and packs read by an iterator; with 5,560 pledges/s on the same cores | 12.5, 12.6, 13.2 | 69 to 91 |

The last step was not measured by itself. In the profile before it, syncs were 1.5 s of a download of 3.2 s, and reading packs 4.9 s
of 7.3 s of CPU for the index. The digest takes 19 s of CPU, 5.6 of them for the names' check, and merging the index about 3 s more. With
the download, that is a floor of about 6 s on 8 idle cores, before two starts.

`troth bench recovery empty_disk`, in seconds to the first write. **The target is missed.**

| Build | Traffic | Cores | Runs | Load |
| --- | --- | --- | --- | --- |
| This release | None | 8, with priority | 16.8; a second run was stopped at about 17 s, just after its restart | 40 |
| | 5,560 pledges/s | 8, with priority | 19.0, 19.8, 23.8 | 69 to 91 |
| | None | 32, shared | 29.4, 32.6, 27.8 | 104 to 112 |
| 0.1.0, with 64 million events | None | 32, shared | 211 | 24 to 68 |

The archive followed in 464 s. Meanwhile, a write every 15 ms to another replica had a median of 3.8 to 6.3 ms and a p99 of 5.5 to 19 ms
in intervals of 15 s, against 4.3 to 4.6 ms and 12 to 39 ms afterwards. Latency during the download of the state was not measured.

## What failed

- A source shared its snapshot with any replica that asked. A receiver that had installed it and fallen behind again was offered
  the same one for ever, and paused its execution for each attempt. Seed 57 found it. A request now names a least height.
- A simulated block executes in no time, so execution overtook every copy. A replica now waits one tick for the others' reports first.
- Random seeds did not tear a fetched payload under an intact header, which would look like a block that is present. A test cuts the
  power at every write instead, and fails without the sync between payloads and headers.

600 seeds passed, with 377 installed states and 132 sources that had a wrong row.

## Damaged files

`DamagedFilesTest` applies each kind of damage to each kind of file of the store, open and closed. RocksDB reports a missing MANIFEST as
an `IOError`, which halted the replica for good; its Java binding exposes the cause only in the message. A truncated name index raised
`InternalError`, and a damaged `owner.json` stopped every start. All three now recover. On real processes, 30 combinations of deleted,
truncated and corrupt files of every directory, at start and while running, each ended in a ready replica. Two cases remain: a changed
`owner.json` that still parses is taken for another owner's, and an I/O error in the archive or the Raft log halts the replica.

## What checks each part of a copy

| Part of the copy | Check |
| --- | --- |
| Actors, pledges, names, stream cursors | Hashed again, and compared with the certified `state_digest` |
| The name index's files | Not copied, but rebuilt |
| Tokens, feeds and other indexes of the API; whether an actor is stored as live or retired | The checksums that the source stored when it wrote them, and a count of the atomic batches that also wrote the digested rows |
| An archive block | Its certificate, and its content against its header |

The source is a follower if possible, and is left after 3 s of silence. The replica executes blocks while it has no source, and
while too few others answer for a recovery. A start installs a copy that is marked as verified, and deletes any other. The archive
is fetched at up to 64 MiB/s and for at most half of the time, and the Raft log keeps any block that the archive lacks.
