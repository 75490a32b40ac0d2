# Oracles for rules version 2

## The problem

The version 1 checker passed every run, and the release still finalized on a vote that was 14 s old, activated an effect
whose line had declined, and spent energy twice. The oracles restated the rules, so they shared the rules' gaps, and one had an
exclusion exactly where the energy bug was. Version 2 also multiplies the states: each new rule follows either the round's
version or the block's, and the two can differ.

## Where the oracle lives

Two sets of oracles existed: the history checker for the simulation, and brute-force ones in the core's tests.

| Option | Result |
| --- | --- |
| Write the version 2 rules in both | About 1,000 lines twice. Not built |
| Only in the history checker, run by the simulation | A simulated run takes about 0.8 s of a thread, and 1,200 runs reached 37 activations and 21 confirmation timeouts. Too few |
| **Move the checker into a module below `core`, and run it from the core's random tests too** | Chosen. A seed of bare state machines takes under 0.1 s, and the compiler now enforces that the checker shares no rule code |

The core's tests hand it unsigned blocks (`RecordedBlocks`). It passed the 300 pinned version 1 seeds at once.

## Messages, not the participant's own events

The checker derives the notices that a feed must hold from the `Notice` messages that a block delivered, and from declines and
effects. It ignores `notice_received`, `condition_lost` and `notice_issued`: a participant that dropped a message would drop
those too. The price is that the order of a message and a command within one block is unknown, so a notice is optional if the
same block also holds the decline that makes it unnecessary.

## The mission oracle

`DependencyChecker` knows no vote, bound or notice rule. It takes what the agents read from their feeds, and asks two questions.

1. Remove every pledge that was declined or never issued. Does each agent that was told to act still have its condition and
   its round's target, or else a notice?
2. When the home released an effect, had it heard nothing at all for 10 s from an organization that the effect rests on?

Version 1 fails it in all four ways (condition or target, silent or not delivered), which `version1FailsTheMission` asserts.
Its first use on version 2 was a true failure: the simulation ran before the feed stored notices, and the oracle named each
agent that would have acted alone.

The 10 s is a choice. The rule's own bound is at most 1 s, doubled at each repeated request, so five requests in a row could pass
10 s legally. No seed has done that; if one does, the rule should be questioned first.

## Wrong guesses

- **A literal reading of the deferral rule was too weak.** "Holds among the fresh pledges and the organization's own" would tell a stale
  organization's A to act on a fresh B that is itself deferred because it needs A. The product solves the fresh set first. The
  oracle reported a needless deferral in 1 seed of 150, and was changed to the product's stricter rule.
- **The merit order counted a silent organization's votes as confirmed.** Two seeds differed. The oracle was wrong.
- **The mixed runs were not mixed.** They passed, and opened no version 2 round: the test federation's scripted member never
  upgrades, and was in every audience. Then upgrades came too late in most seeds. Only the assertion that every event kind is reached showed both.
- **Coverage assertions on 24 simulated seeds are fragile**, because any change of the code changes every trace. Rare paths now have
  scripted probes (`DeliveryProbe`, `PruningProbe`), which are also liveness checks.

## Early requests

They passed 6,000 runs of bare state machines without a product bug. The oracle had to learn that one `Votes` answers several
`Prepare` messages of a block, by echoing the last. With one shared clock no decline can reach a home before its deadline, so
`DisruptedWorkload` gives each organization a clock offset of up to 120 ms. An early `TAKEN` needed deadlines 140 ms apart.

One simulated seed certified block 1 twice. It had retired a replica in its first 139 ms, before it knew of any block, and later gave
the other two initial members new machines. Those three are a first start to any protocol. The first correction tested for the
retired replica's membership record, and the other profile still failed, because a replica writes that record before it has any
history. The fault now keeps the two host directories unless the retired replica has published a block.

## What it found in the product

- At a round's home, `GetRound` showed the home's own effects as never issued.
- Before pruning kept its energy, the new workload found the overspent budget within 150 seeds, with no knowledge of pruning.
