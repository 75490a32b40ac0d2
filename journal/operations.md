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
