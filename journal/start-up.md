# Starting replicas and commands

## Problem

A restart under traffic took up to 5.75 s against a target of 5 s, and `troth audit export` plus `troth audit verify` took
6 s against 1 s, for about 0.2 s of work ([recovery-time.md](recovery-time.md)). Profiles showed class loading, interpretation,
reflection and the extraction of native libraries. All figures here are from a machine with a load average of 20 to 90.

## Commands

Seconds, with CPU seconds in brackets. Runs in different rows had different loads and bundles, so compare the CPU.

| Step | Export | Verify |
| --- | --- | --- |
| Before | 4.9 (9.1) | 3.0 (5.2) |
| An ahead-of-time cache | 2.7 (6.3) | 1.8 (4.8) |
| Also C1 only, the serial collector and huge pages | 2.1 (3.5) | 1.2 (2.8) |
| Also describing only the subcommand that runs; from here on 4 cores | 2.1 to 2.4 (2.6 to 3.0) | 1.3 to 1.4 (2.0 to 2.1) |
| Also unpacked native libraries, and an unsigned crypto provider that loads in the background | 1.4 to 1.6 (2.0 to 2.3) | 0.8 to 0.9 (1.5 to 1.7) |
| Also no profile replay and no relocation of the cache | 1.4 to 1.5 (1.8 to 2.0) | 0.7 to 0.8 (1.2 to 1.4) |
| Also a client that closes its event loop; a round of 335 events, load 43 | 0.95, 1.03, 0.83 (1.4 to 1.7) | 0.54, 0.52, 0.60 (1.0 to 1.2) |

- The JVM leaves the classes of a signed jar out of the cache, and hashes the provider's 9.6 MB library as it is extracted.
  With its self-tests, the provider was 38% of a verification's CPU. The build now repacks it without the signature.
- An export spent 330 ms between its last output and its exit. The JVM waits for threads in native code, and gRPC's shared
  event loop was in `epoll_wait`.
- picocli is compiled for Java 5, and the cache refuses such classes. Loading it and its reflection were 40% of a
  verification's main thread at this point.
- Raising the compile thresholds fivefold saved about a sixth of a verification's CPU, none of an export's, and no time.

A JVM that only maps the cache took 0.25 s on this machine.

### Static initializers

A wall-clock profile of an export (322 events, 375 certificates) then showed, in ms: picocli 230, TLS set-up 150, protobuf's
descriptors and JSON 100, the request 270 and the verification 140. Of the request, the server needed 55. The JDK's table for
P-256 took 96, and reading its CA store, which the client does not use, 47. The script took 50, and hashing the sources 20 more.

| Step, on 12 cores at load 70 | Export, s | Verify, s |
| --- | --- | --- |
| Before | 1.60, 1.49, 1.18, 1.46 | 0.87, 0.86, 0.78, 0.79 |
| picocli recompiled from its sources, so that the cache takes its 172 classes | 1.19, 1.20, 1.27, 1.28 | 0.61, 0.64, 0.67, 0.84 |
| Also `Preloader`, which initializes protobuf, the signature library, TLS and P-256 in parallel | 0.93, 0.86, 0.90, 1.08 | 0.64, 0.55, 0.67, 0.70 |

The main thread waits for the preloader before the command runs. That gives up some overlap, but two threads never initialize
Netty or the logging library at once.

Export plus verification in seconds, alternating, on 12 cores at load 76 to 86:

| Layout | Before | After |
| --- | --- | --- |
| Checkout | 1.89, 1.67, 1.78 | 1.27, 1.23, 1.20 |
| Release archive; "before" is the same files, copied | 1.67, 1.90, 1.82 | 1.27, 1.33, 1.20 |

**The target of 1 s is still missed on this busy machine.** An idle one was not measured.

- Moving picocli to the front of the class path, `-XX:-UsePerfData`, `-Xmn128m`, small pages and a smaller fork-join pool gained
  no time beyond the noise. Two compiler threads saved about 0.3 s of CPU a command, and no clear time.
- Replacing the script's `sed` with a pattern match saves a process for each candidate JDK, which was too little to measure.
- About 70 ms remain in opening every jar, because protobuf looks for an Android class that no jar has. A shorter class path
  for these commands was not tried.

## Replicas

`troth bench recovery`, in seconds to the first write. One organization of 3 replicas shared 4 cores, with 50,000 open
rounds and about 320,000 pledges of history.

| Scenario | With the cache | Without | Load |
| --- | --- | --- | --- |
| One replica, idle | 2.5, 2.4, 2.6 | 4.4, 3.3, 3.9 | 35-40 |
| The whole organization, idle | 4.4, 4.7, 4.7 | | 37-40 |
| One replica at 3,000 pledges/s | 13.1, 10.6, 5.2 | | 86 |
| The same again, alternating | 15.1, 10.0, 3.2 | 15.0, 7.1, 4.1 | 85-90 |

Under traffic, the 4 cores were saturated by the other replicas and the load generator, and the time went into catching up.
Those rows show no gain from the cache, and do not show that the target is met.

I expected the cache's method profiles to shorten the warm-up a lot. In one pair of runs at 14,000 pledges/s, the three
replicas used 87 s of CPU before the measurement with the cache and 100 s without. C2 used 31 s and 27 s of that, and then 47
and 70 µs a pledge. So compilation starts earlier, and is not avoided: JDK 25 caches no compiled code.

## Keeping the cache correct

A cache that outlives its jars could run old rules. Its name is therefore a hash of the contents of Troth's jars, the size
and timestamp of every jar, the JDK's release and the option files. The timestamps are there because the JVM refuses a cache
noisily after a copy that changed them. A long-running launcher stops passing the cache on once a jar has changed.

Recording takes 50 to 70 s on the busy machine. Only an explicit `troth build` does it, so the build before each command and
the tests are no slower. The release archive cannot ship a cache, which is valid for one build of the JDK only. Under systemd
a second unit records it in the background, because a step before the start would delay a replica after every JDK update.

## The caches in release 0.4.0

`troth build` runs a temporary cluster on loopback ports for about a minute, with up to 4 GB of memory, and records two
ahead-of-time caches of the JVM: one for replicas and one for short commands. They hold loaded classes and method profiles,
but no machine code, so they suit any processor. They take 140 MB. Everything works without them, but starts more slowly.

| Installation | Recorded by | Directory |
| --- | --- | --- |
| Checkout | `./troth build` | `cli/target/lib` |
| Release archive | `troth build` | `lib/current` |
| systemd | `troth-cache.service`, in the background when the replica starts, for its next start | `/var/cache/troth` |

A cache's name is a hash of the jars, the JDK's release and the built-in JVM options, so an outdated cache is never used.
A cache that does not match its checksum is ignored with a message, and the next `troth build` replaces it.
Record the caches again after an upgrade of Troth or Java. To have them at the first start after an upgrade, run
`systemctl start troth-cache` before `systemctl restart troth`. With ZGC or a heap above 31 GiB, the JVM reports that it
cannot use the cache, and continues.
