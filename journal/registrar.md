# One registrar, and members that verify it

Before rules version 6, each member admitted or retired each other member by hand, and a new CA needed a new federation file and a restart of every replica and client.
Now one organization orders signed changes, and each member adopts it once. [The manual](../docs/registry.md) has the commands.

## Decisions

| Decision | Reason | Rejected |
| --- | --- | --- |
| Adoption is a command in the member's log | Every replica of the member agrees on it, and a replay sees it | A field in the federation file: released SDKs parse that file, and two replicas can have different copies |
| A change names its version and the hash of the previous change | A replayed or reordered change fails one comparison, and a signature is void in any other history | Timestamps, which need an expiry rule and a clock |
| The registrar and each member run the same `ChangeVerifier` | The registrar only orders changes. It cannot invent one | Trusting the registrar's certificate alone |
| At most 8 changes are unreported for each member | A new or long-absent member catches up through its ordinary stream, in bounded blocks | A separate snapshot protocol |
| The fold marks an admission as pending, and each replica submits the existing `add_organization` | `BlockVerifier` runs ahead of the fold, and already follows that command | A second copy of the chain's verification in `BlockVerifier` |
| An organization certifies its own CA, and sends the record to every peer | The CA also authenticates its Raft traffic, so a rotation must work while the registrar is down | A governance change for each CA. Cross-signing: the CAs have a path length of 0, and a lost key cannot sign |
| An SDK that missed a rotation fetches the membership proof without a token, over unverified TLS, and verifies the receipt | The replicas' signing keys are the root of trust, so the transport adds nothing | Distributing a new federation file to each device |
| A replica closes its connections when it reloads its certificate | No connection outlives the CA that authenticated it | Waiting for them to end |

Retirement calls the existing `Retirements`. No step of a round reads the registrar, so clearing never waits for it.

## Measurements

Twelve replicas ran on three cores of a machine with a load average of 100 to 200, with two rounds of 300 pledges each second.
The run admitted a fourth member, rotated two CAs, moved a meter while nftables isolated its holder, and stopped the registrar. Only the registrar was restarted.

| Phase | Deadline to outcome, p50 | p90 | Maximum |
| --- | --- | --- | --- |
| Before | 84 ms | 115 ms | 122 ms |
| Admission | 106 ms | 190 ms | 311 ms |
| Rotation | 101 ms | 231 ms | 822 ms |
| Partition of the holder | 60 ms | 90 ms | 504 ms |
| Registrar stopped | 63 ms | 101 ms | 118 ms |

All 716 rounds finalized with the expected kW, and `troth audit cross-check` reported `VALID`. Six pledges missed their deadline while the registrar's three JVMs started on the same cores.

A second run upgraded two of three members from 0.5.0 and adopted a registrar. The third member and the 0.5.0 command kept trading. The run then replaced the governance keys, retired members, ended leases,
and restarted a member whose federation file preceded a rotation.

`RegistryWorkload` runs in every twelfth seed of the simulation. Eighty seeds passed, and the history checker caught each of seven mutations of the registry and the [leases](meter-leases.md).
Three of them were first caught only by the workload's own assertions, so the workload now leaves the judgement to the checker.

## What failed first

- The home refused a suspended member's offer as an invalid request. That receipt lacks the terms, so the owner could not match it (seeds 245 and 269). The refusal is now an event of the round.
- The Java client reported an untrusted certificate as final while its fetch of the new CA was still running. `PendingCaException` makes that attempt retryable.

## Limits

- An adoption is permanent. If the registrar is retired, the members continue without a registry.
- A member below rules version 6 applies no change, and `troth registry status` shows it as `not adopted`. It also never applies a new CA, so a rotation stops with both CAs certified.
- Whoever holds a leaked CA key and the network path can withhold the new record from a client. It cannot forge one, or return a client to an older CA.
