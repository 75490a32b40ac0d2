# When to confirm firm pledges

## Problem

A firm pledge's capacity is already held, so its vote proves only that its organization is reachable. That costs a round
trip after the deadline. Without it, a round can tell some plants to act while others, which its target needs, are cut
off.

## Options

| Option | How it works |
| --- | --- |
| After | `Prepare` at the deadline; the target must be met by organizations that answer |
| Before | A probe 100 ms before the deadline. An organization that answers it in time needs no `Prepare` for its firm pledges; any other is asked as usual |
| None | `confirm_firm_pledges=false` |

Commit 3e87640 has "before", as the round option `confirm_lead`, and the experiment. Its next commit reverts both. The
figures are from the same code on top of ca61f0a.

```sh
java -cp 'cli/target/lib/*' dev.troth.testkit.simulation.federation.ClosingExperiment \
    SEED steady after|before|none healthy|partitions firm|mixed
```

## Measurement

The simulation ran 8 organizations of 3 replicas, 40 ms apart, with 5 ms blocks. The traffic was 40 s of the grid workload
at 1,112 pledges/s: about 1,186 rounds of mean size 40, with neighbor conditions. In `mixed`, a tenth of the pledges are
shared. With `partitions`, one organization after another was cut off for 1 s, 16 times.

A round counts as **short** if it finalized, but the organizations that applied its outcome within 500 ms miss its target.

| | After | Before | None |
| --- | --- | --- | --- |
| Healthy, all firm: deadline-to-effect p50 / p99, ms | 100 / 156 | 39 / 100 | 39 / 101 |
| Healthy, mixed | 101 / 170 | 97 / 171 | 97 / 164 |
| Partitions, all firm | 107 / 1,089 | 43 / 1,022 | 42 / 1,010 |
| Partitions, mixed | 107 / 1,098 | 104 / 1,106 | 104 / 1,102 |
| Short rounds, all firm, seeds 1 to 6 | 3, 3, 7, 7, 1, 5 | 4, 8, 11, 8, 5, 8 | 56, 64, 57, 57, 48, 58 |
| Their sum, of about 5,670 finalized | **26** | **44** | **340** |
| Short rounds, mixed | 4 | 4 | 23 |

The rows that name no seeds are seed 1. With partitions, the p99 is the length of a partition.

## Decision

The default stays "after".

- Seed 1 alone, with 3 against 4, suggested that "before" is as safe. It was worse in each of six seeds, by 70% in all. No
  option can help if a partition starts between an organization's answer and the outcome, and "before" lengthens that
  interval from one round trip to the lead time. It is still far safer than "none", which is exposed for the whole partition.
- **One shared pledge in a round removes the gain**, because its lock needs the round trip anyway. With a tenth of the pledges
  shared, nearly every round has one, and the three options are within 4 ms of each other at the median.
- "Before" needs a lead that exceeds the slowest round trip, and a longer lead is less safe.

"None" stays as an option for rounds that have only firm pledges and value 60 ms above that risk.
