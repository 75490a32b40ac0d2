# The full size with cohorts and pooled grants

## The question

What do [cohorts at the owner](cohorts.md) and [at the home](home-cohorts.md), [pooled grants](pooled-grants.md), [batched acknowledgements](acknowledgement-batches.md) and the [failure detector](failure-detector.md)
gain together at 60 organizations, and what is the bottleneck now? The layout and the commands are [the baseline's](full-size-baseline.md#method).

## The answer

| Effect's p99 at the driver, ms | Limit | Target | 0.5.0, other machines | Closures only (5e211474), other machines | Commit 9972ba46 |
| --- | --- | --- | --- | --- | --- |
| 5,560 pledges/s | 28 | 90 | 150, 121, 161 | 174, 234, 186 | 230, 148, 216 |
| 12,500 plain rounds | 34 | 100 | 2,136, 1,380, 960 | 1,572, 1,641, 961 | 705, 652, 527 |
| 12,500 with market terms | 34 | 150 | 5,796, 3,841, 2,489 | 3,968, 5,532, 2,115 | 1,430, 779, 1,457 |
| 50,000 plain rounds | 42 | 250 | 8,443, 4,472 | 7,902 | 5,101, the first gate since the start |
| 50,000 with market terms | 42 | 375 | 67,223 | 11,107 | 2,116 |

**On the same machines,** half an hour later and in the same order, 0.5.0 took 14,788 ms for the first gate of 50,000 plain rounds, and 1,877, 865 and 911 for those of 12,500. That is 2.9 times as long in the one run, and 1.3 to 2.7 times in the three. Its history was not checked.
The history checker found no violation in 7.6 million pledges and 2.2 million blocks of commit 9972ba46. It did not re-execute the logs.

- **A gate still takes 15 to 120 times its limit.** All six gates of 12,500 are now `valid`. Those of 50,000 are not: 1.6% of the other timely pledges were refused.
- **Gates no longer cause elections,** except one at the first gate. The baseline's had up to seven each, with half as much time taken by the hosts.
- **The steady load has not improved,** and was not worked on: 14 ms of CPU a pledge, and 4,700 blocks a second.
- **The machines are still saturated at a gate.** Over 100 threads wait for a core, and network threads and tunnels take a quarter of all cores.
- **The busiest organization's fold is the bottleneck.** At the first gate its five replicas folded for 2.3 to 5.5 s in the first 4 s of block time. Applying entries was 23% of their samples, evaluating rounds 17%, and ending holds 8%.
  Early requests had taken 0.7 to 2.3 s in the second before the deadline, so its closing blocks found stale owners. It then applied other homes' entries for 2 s, and decided its own rounds in two blocks of 300 to 360 ms.
  It no longer evaluates waiting rounds again, as it did in [the earlier traces](gate-on-replicas.md).
- **The first gate is cold.** The compilers took 20% of all cores in it, and 4% in the second gate of 50,000, which was faster despite its market terms.

### What weakens the comparison

- The hosts took 6 to 13% of all cores, and 30 to 62% of the worst machine's. In the baseline they took 2 to 10%.
- The market gates acknowledged in batches, and the baseline's with single calls.
- The gates ran in another order: 50,000 plain rounds came first, and the steady load last. So no gate had its 50,000 other open rounds, which the baseline's had.
- The busiest organization's replicas ran the flight recorder during the first gate.
- Later commits request a large gate's grants 3 s ahead, and give pool messages priority. They have not run at this size.

### Next

1. Pledges that an owner applies still cost about 8 µs each on these machines, and a decision about 60 µs. Both need columns instead of an object and an event for each round.
2. A home that is behind by more than the freshness limit cannot decide. Its own decisions should precede other homes' entries, which needs the last probes to be timely.
3. Checkpoints of bystanders' rounds, the compilers and the network threads take cores from the busiest organization.

## The table

[tools/phase-profile](../tools/phase-profile/README.md) explains the rows.

| Times in ms | steady-5560 | plain-12500 | market-12500 | plain-50000 | market-50000 |
| --- | --- | --- | --- | --- | --- |
| Deadline to the home's outcome: typical / p99 | 18 / 133; 17 / 79; 20 / 121 | 197 / 404; 169 / 480; 176 / 370 | 181 / 1,274; 105 / 517; 158 / 1,376 | 711 / 4,043 | 302 / 1,553 |
| Deadline to certified effect: typical / p99 | 83 / 227; 67 / 144; 91 / 201 | 618 / 671; 477 / 646; 415 / 525 | 523 / 1,425; 320 / 776; 428 / 1,448 | 2,005 / 5,064 | 1,612 / 2,086 |
| Deadline to effect, at the driver: typical / p99 | 88 / 230; 70 / 148; 97 / 216 | 681 / 705; 485 / 652; 428 / 527 | 534 / 1,430; 323 / 779; 448 / 1,457 | 2,015 / 5,101 | 1,622 / 2,116 |
| Deadline until the feeds return it: typical / p99 | 107 / 267; 79 / 180; 118 / 270 | 851 / 984; 674 / 762; 522 / 611 | 636 / 1,439; 384 / 779; 542 / 1,514 | 3,012 / 5,198 | 2,092 / 2,529 |
| The effect's limit | 28; 28; 28 | 34; 34; 34 | 34; 34; 34 | 42 | 42 |
| Acknowledgement of a pledge: typical / p99 | 108 / 245; 106 / 209; 110 / 216 | 99 / 346; 91 / 392; 91 / 277 | 98 / 576; 92 / 298; 91 / 435 | 112 / 2,499 | 96 / 3,067 |
| Its limit | 52; 52; 52 | 52; 52; 52 | 52; 52; 52 | 52 | 52 |
| Timely pledges acknowledged, % | 99.997; 100; 100 | 100; 100; 99.974 | 99.961; 100; 100 | 98.401 | 98.351 |
| Rounds aborted, % | 19; 21; 20 | 19; 20; 20 | 20; 21; 20 | 20 | 20 |
| Phase `decided`, every own round decided: half / 90% / last organization |  | 140 / 299 / 549; 123 / 334 / 526; 104 / 278 / 370 | 160 / 300 / 1,274; 73 / 130 / 517; 104 / 277 / 1,376 | 818 / 2,528 / 4,043 | 145 / 402 / 3,661 |
| Phase `certified`, every own effect certified: half / 90% / last organization |  | 530 / 596 / 674; 568 / 631 / 655; 430 / 505 / 525 | 1,425 / 1,433 / 1,444; 559 / 595 / 776; 1,199 / 1,431 / 1,460 | 3,996 / 4,302 / 5,064 | 3,698 / 3,721 / 5,778 |
| Phase `effects`, the driver has those outcomes: half / 90% / last organization |  | 542 / 605 / 706; 575 / 635 / 658; 432 / 507 / 527 | 1,428 / 1,439 / 1,449; 563 / 598 / 779; 1,208 / 1,443 / 1,467 | 4,044 / 4,334 / 5,101 | 3,701 / 3,722 / 5,782 |
| Phase `feed`, the feed has returned every effect: half / 90% / last organization |  | 573 / 760 / 984; 576 / 649 / 765; 435 / 512 / 614 | 1,432 / 1,443 / 1,462; 564 / 599 / 779; 1,207 / 1,443 / 1,517 | 4,081 / 4,511 / 5,202 | 3,701 / 3,721 / 3,824 |
| Phase `outcomes`, every outcome, also as a bystander: half / 90% / last organization |  | 1,494 / 1,540 / 1,676; 1,505 / 1,613 / 1,657; 1,430 / 1,519 / 1,678 | 2,324 / 2,424 / 2,438; 1,551 / 1,590 / 1,770; 2,190 / 2,421 / 2,445 | 4,892 / 5,165 / 6,106 | 3,701 / 3,722 / 5,782 |
| Phase `acknowledged`, every effect acknowledged: half / 90% / last organization |  |  | 1,464 / 1,519 / 1,624; 610 / 718 / 1,204; 1,240 / 1,499 / 1,612 |  | 3,733 / 3,840 / 7,071 |
| The oldest undecided round that a replica reported |  | 1,519; 1,598; 1,534 | 2,382; 1,738; 2,411 | 5,596 | 6,143 |
| Replicas' CPU a pledge | 14; 14; 14 |  |  |  |  |
| Cores of the replicas' machines | 224; 224; 224 | 224; 224; 224 | 224; 224; 224 | 224 | 224 |
| Computing, % of them | 15; 15; 15 | 29; 27; 29 | 29; 32; 23 | 42 | 39 |
| Of that: compilers / garbage collection | 0.7 / 0.3; 0.5 / 0.2; 0.5 / 0.2 | 7.1 / 1.0; 4.0 / 0.8; 4.0 / 0.9 | 8.1 / 0.9; 5.7 / 1.2; 2.5 / 0.8 | 20 / 2.2 | 3.9 / 4.2 |
| Sending: the replicas' network threads, % | 18; 18; 18 | 16; 18; 17 | 15; 15; 14 | 15 | 14 |
| Disk: storage threads / I/O wait, % | 2.0 / 1.3; 1.6 / 1.4; 1.7 / 1.4 | 4.7 / 0.9; 4.3 / 1.0; 3.5 / 1.0 | 3.6 / 0.8; 4.5 / 0.8; 3.4 / 1.0 | 7.8 / 0.7 | 7.4 / 0.7 |
| Other processes and interrupts, % | 11; 11; 11 | 7.7; 9.7; 8.9 | 9.0; 8.9; 8.6 | 7.6 | 8.2 |
| Taken by the hosts: all / worst machine, % | 13 / 46; 12 / 41; 13 / 62 | 13 / 52; 8.8 / 43; 9.4 / 45 | 7.4 / 30; 6.1 / 46; 9.7 / 44 | 9.6 / 42 | 7.7 / 32 |
| Idle, % | 40; 42; 41 | 28; 32; 32 | 35; 32; 41 | 18 | 22 |
| Threads that wait for a core | 71; 59; 63 | 205; 171; 168 | 158; 175; 111 | 329 | 172 |
| Idle on the driver's machine, % | 65; 62; 65 | 14; 61; 57 | 34; 61; 69 | 69 | 53 |
| A block's mean wait / commit / execute / certify | 8.5 / 10 / 2.2 / 1.9; 8.1 / 9.4 / 1.9 / 1.9; 8.2 / 10 / 2.0 / 1.8 | 8.0 / 16 / 9.2 / 4.1; 7.5 / 14 / 5.8 / 3.0; 6.8 / 15 / 6.7 / 3.1 | 8.7 / 15 / 8.2 / 3.1; 7.8 / 13 / 8.9 / 2.9; 7.9 / 14 / 8.2 / 3.0 | 12 / 25 / 33 / 9.2 | 8.7 / 18 / 24 / 5.4 |
| Blocks a second | 4,770; 4,708; 4,682 | 3,308; 3,943; 3,757 | 3,715; 3,537; 3,568 | 3,109 | 2,939 |
| Organizations with an election | none; none; none | none; none; none | none; none; none | org-33 | none |
| The last home: its replicas' CPU against the mean / waiting threads each / worst stolen % | org-21 1.1 / 0.4 / 34; org-03 2.0 / 0.5 / 18; org-35 0.9 / 0.3 / 19 | org-03 1.7 / 1.0 / 4.3; org-15 1.6 / 0.9 / 4.6; org-01 2.0 / 0.8 / 15 | org-01 2.5 / 1.0 / 6.1; org-01 2.0 / 0.9 / 9.9; org-01 3.1 / 0.7 / 11 | org-01 1.5 / 2.0 / 19 | org-33 1.1 / 1.2 / 19 |
| The last participant: its replicas' CPU against the mean / waiting threads each / worst stolen % |  | org-08 1.1 / 1.3 / 52; org-02 1.5 / 1.0 / 42; org-21 1.0 / 0.8 / 43 | org-09 1.1 / 0.8 / 6.1; org-13 1.1 / 1.0 / 46; org-50 0.6 / 0.4 / 27 | org-04 1.5 / 1.9 / 28 | org-01 1.8 / 1.3 / 19 |
