# Operating procedures

## The manual is the test

Recovery instructions are read during an outage, which is a bad time to find that they have drifted. `ReadmeTest` and
`ManualTest` extract the shell blocks from the pages and run them, changing only the directory and the ports.

`ManualTest` runs `docs/operations.md` from top to bottom on real processes, while two organizations pledge to each other's
rounds. It then compares the acknowledged pledges with every outcome and with the effect feeds. The first run covered a
stop of a whole organization, a rolling restart, a lost disk, a restore, a disk declaration, a replacement, growth to five,
a removal, a key rotation and an admission: 204 rounds, 101,400 acknowledged pledges, one effect for each. With the other two
tests of that class it took 515 s on a busy machine, so it runs only with `-Dtroth.slow=true`.

A later run failed, and the test was left as it was. After an outage, a pledge to an existing round was refused as
`UNKNOWN_ROUND`, and the SDK gave up on it long before its timeout. Nothing was lost, but the pledge was never placed. Reading
the code showed two faults. The server's wait for a round's announcement ran from the request's arrival, so waiting for a leader
could use it up; it now starts at the first unknown-round result. And the SDK called that result retryable without retrying it.

The first run also showed that each membership command lost 5 s to a dead replica, because its status was read through the SDK, which
retries. A status is about one replica, so it is now one plain HTTPS request.

## Key set changes that cannot be undone

A key set is changed by a block that the current keys certify. A key set whose majority cannot sign is therefore final: one
mistyped directory could end an organization. The server cannot check that a new member holds its private key.

So the command refuses a change unless members that are ready now, and that the change leaves untouched, are a majority of
the new key set. Whatever is wrong with the new member can then be corrected by another change. The rule allows replacing
one dead replica of three. It refuses to grow to four, or to rotate a key, while one of three is down. A caller of
`PUT /v1/key-set` did not get this check, so one request could still end an organization.

The check is now the server's (`KeySetGuard`), and the command has none. Three rules were considered, by reasoning:

| Rule | Verdict |
| --- | --- |
| A majority is unchanged, checked in the fold | Unsafe: two changes that each mistype one key of three both pass |
| The request carries a signature by each new key | Proves that the administrator has the key, not that the replica has it |
| A majority confirms over the group's links | Chosen. It also covers addresses and dead members, and allows rotating every key at once |

"The server cannot check" was wrong: it only cannot check a member that is not linked yet, and need not count that one.

## What a backup is

| Option | Verdict (by reasoning) |
| --- | --- |
| Copy a running replica's files | RocksDB and the Raft log change under the copy, and nothing verifies the result |
| Stop a replica and copy its directory | Consistent, but one of three replicas is down for a time that grows with history |
| **Fetch certified blocks over the API** | Chosen: online, incremental, verified block by block, and readable by the audit tools |

State is a function of the blocks, so they are all that must be kept. A restored replica is simply one with an old disk,
which every start already handles.

A backup does not revive an organization that has lost every disk: other organizations hold later certificates. To see what
an operator who tries it would get, all three replicas of an organization were restored from one backup. Each elected leader
halted, because its Raft log ended before the height that it had executed. But it had executed only 443 of 4,931 blocks at that
moment, so the check had won a race. It now compares with the archive's height too.

## Stopping the right process

A pid file outlives its process. Comparing start times was rejected by reasoning: Linux derives them from the boot time, which
moves when the clock is stepped. `stop` instead requires that the process's command line end with the replica's
configuration path. The class path goes in the environment, so that the command line stays short enough to be read whole.

## Spreadsheet import

Two sample files were each rewritten in 65 ways that people and spreadsheets save them. One rewrite lost a row: the
organization `north.` is a valid name, so its row was skipped as another organization's. `SHED` would likewise have made a
resource count toward no round. A name that differs from the expected one only in case or punctuation is now refused.

Two ordinary forms are refused on purpose. `40,000` is 40 or 40,000 depending on the locale, so it needs `--decimal-mark`.
`1.25E+06` is what a spreadsheet saves after rounding, so the digits may already be lost.

## The systemd units

`systemd-analyze security` rated the first unit 7.5 of 10, "exposed". With no capabilities, a system call filter and the kernel
protections, it is 1.5. Two trials installed a release as in `docs/deployment.md`, in a Debian 12 guest (systemd 252) under QEMU 7.2's
software emulation, with the other two replicas outside.

**The first trial** (`3a1f089`) reached readiness, `SIGKILL` and a stop, but no write, and its JVM crashed three times. Each unit's
command line then ran at native speed, unprivileged, with a read-only root, and the cache's in an empty network namespace. It recorded
both caches, the replica cleared a round, and `strace` saw no system call outside the filter. Training has still not run under systemd.

**The second trial** (`f45a30a`) used a cache recorded on the host, an EPYC with AVX-512, on an emulated Westmere without AVX.

| Action | Result |
| --- | --- |
| Start, and boot | The cache is mapped, and writes and pledges go through the replica. A start takes 35 to 46 s, or 90 to 160 s with one emulator thread |
| `SIGKILL`, `SIGSEGV` | Restarts, and keeps every write |
| Overwrite a table file of the running replica, then read a round | Status 75, a restart, a rebuild, and the round's outcome |
| Corrupt `state/CURRENT` or the last Raft record while it is stopped | Repaired during the start, without an exit |
| Corrupt the state twice in a day | Status 70, and still down 61 s later. Starts after the data directory is moved away |
| Unknown field in `node.json` | Status 1, with the cause in the journal, and a restart |
| `systemctl stop` | 0.9 s, `Result=success` |

Three settings changed:

- `TROTH_JAVA_OPTIONS=-Xms…` in `/etc/default/troth`, as the manual advises, replaced the unit's own options, and so halved the maximum heap.
  The operator's options are now appended.
- A crash report went to the private `/tmp`, and was gone after the restart. It now goes to `/var/log/troth`.
- The default limit of 5 starts in 10 s ends the restarts if each fails within a second. The guest was too slow to reach it with the real unit, but a bare unit with
  the same restart settings stayed down. The limit is off. Status 1 could have joined 70 instead, but it also covers a port that is in use for a moment.
  The price is that a wrong configuration costs about a core until it is corrected.

### The crashes were the emulator's

We had blamed machine code in the start-up cache, which it no longer holds. That guess does not explain them: 6 of 16 starts still crashed with
`-accel tcg,thread=multi` on 4 processors, and 0 of 8 with `thread=single` on 2.

The four reports that we decoded fault at the entry of a C1 method, where HotSpot had just patched a stack probe, `89 84 24 …`, into a jump,
such as `e9 bb 9b 4b 07`. A jump accesses no data. But each fault address is exactly the one that the old instruction's first one or two bytes,
followed by the rest of the new one, would store to. `89 bb 9b 4b 07 fe` is `mov [rbx+0xfe074b9b], edi`, `rbx` was 0, and the address was
`0xfffffffffe074b9b`. So the emulator translated an instruction while another thread replaced it.

## The alerts, on a real Prometheus

Prometheus 2.42, configured as in `docs/monitoring.md`, scraped three local organizations, with the rules' own thresholds. Nothing fired on an idle
cluster, for a pledge to a round two hours away, or during a rolling restart. The alerts for conflicting certificates and overload were not provoked.

| Fault | Alert |
| --- | --- |
| An organization stops | No leader after 16 to 20 s; unreachable at its peers after 37 to 43 s |
| The home is paused across a deadline | Round undecided 34 s after the deadline, escrow held after 64 s, and a late effect on resuming |
| libfaketime moves one replica by 2 s, and one organization by 3 s | Both skew alerts, at 1.999 s and 3 s |

Two rules were wrong.

**Outbox lag** was `sent - acknowledged > 1`, because an acknowledgement is never acknowledged. It missed a single pledge that was stuck for 100 s. And
an acknowledgement that crosses the peer's next message leaves a difference of 2 on a healthy idle link (`OutboxStatusTest`). No threshold separates
the two cases, so a replica now tracks the last message that needs an acknowledgement. Storing that position would change a format. After a restart it is
estimated, and the rule takes the minimum of the ready replicas. So a false alert still occurs if all of them restart while such a link stays idle.

**Late effects** took three attempts:

| Rule | Result |
| --- | --- |
| `increase()` of the counter | Silent after an outage of 5.5 minutes, which is the usual cause: the counter was already 1 at the first scrape |
| Also fire for a new process whose counter is positive | Fired again after a plain restart, which re-executed the old effect |
| **A gauge with the block time of the last late effect** | Fired 5 s after the same outage. Re-execution gives the same time, so it raises no new alert |
