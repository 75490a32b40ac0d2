# The full size, measured and checked

## The question

Where does the time go at 60 organizations in release 0.5.0, in runs whose history is checked: under steady load, and with 12,500 and 50,000 rounds at one deadline, plain and with a market's terms?
And why did the driver need 60 s more than the servers for 50,000 rounds? One machine of 32 cores cannot say: 210 replicas on it have a load average of 400 at 556 pledges/s. The smallest layout that
keeps a replica from waiting for cores under steady load has 28 machines of 8 cores.

## The answer

| Effect's p99 at the driver, ms | Limit | 0.5.0 | Version 6, commit 5e211474 |
| --- | --- | --- | --- |
| 556 pledges/s | 28 | 100, 131, 146 | 100, 102, 130 |
| 5,560 pledges/s | 28 | 150, 121, 161 | 174, 234, 186, on noisier hosts |
| 12,500 plain rounds | 34 | 2,136, 1,380, 960 | 1,572, 1,641, 961 |
| 12,500 with market terms | 34 | 5,796, 3,841, 2,489 | 3,968, 5,532, 2,115 |
| 50,000 plain rounds | 42 | 8,443, 4,472 | 7,902 |
| 50,000 with market terms | 42 | 67,223 | 11,107 |
| The history check | | 123 late warnings, and no other violation | No violation |

- **A common deadline takes 28 to 1,600 times its limit.** Only one gate of each version acknowledged 99.9% of the other timely pledges, so the others are not `valid`.
- **Version 6 has changed little so far.** Its ranges overlap those of 0.5.0, except with 50,000 market rounds, of which each has one run. At 556/s its typical effect is 5 to 12 ms sooner. At 5,560/s it makes 31% more blocks, and needs no less CPU.
- **The tail is one home.** With 50,000 rounds, half of the homes have decided all of theirs within 0.5 s (plain), and the last needs 3 to 10 s. Nearly every organization has a pledge in that home's last rounds, so they often end together.
  In 11 of 17 gates it was the busiest, org-01, whose replicas used 1.4 to 2.5 times the mean CPU. In three it was another of the seven busiest, and in three it had a machine that lost a quarter or more of its time to its host.
- **The machines are short of cores too.** Over 110 threads wait for one of the 224 cores, although 16 to 37% are idle: the load is uneven. Network threads and other processes, which are mostly the tunnels, take 24 to 38% of all cores.
- **Gates cause elections** without any fault, in up to seven organizations.
- **Late acknowledgements multiply the work.** A round calls standby for an effect that is silent for 15 s. In 0.5.0's market gate of 50,000, the folds of the two busiest homes ran for a minute and stalled for up to 10 s. Version 6 had decided every round
  after 11 s, but its last acknowledgement took 72 s. One of org-01's replicas was profiled for a minute from 12 s before that deadline: 35% of its samples in `core` were in `ContingencyRules.decideCallOrStandDown`, and 13% in encoding checkpoints.
- **The third gate of 12,500 was always the fastest.** The compilers took 4 to 24% of the cores in the first, and 2 to 5% in the third.
- **One driver limits the market runs.** It acknowledges each effect with one call, and was only 15 to 21% idle under version 6. Its percentiles were still at most 60 ms above those of the replicas' own times of the certificates.

The driver's 60 s were [its recovery from interrupted streams](outcome-cursor.md), as far as can still be told. Its last outcome now agrees with the replicas' gauge, which also covers the slowest follower.

## Method

210 replicas ran on 28 virtual machines (AMD EPYC) of 8 cores, with a driver of 8. Seven sites of 5, 3, 3, 3, 5, 3 and 6 consecutive machines were 40 ms apart, and a round trip inside a site or to the driver took 2 ms, through user-space tunnels.
Autogroups were off. Clocks followed the driver's; during 0.5.0's runs their measured offset had a p99 of 4 ms. Each version had one new federation, and every warm-up had ended. One driver, of about commit 91c7e2b1, measured both, built to wait 5 s
instead of 30 for idle replicas after a run.

```sh
./troth cluster init --dir D --organizations 60 --replicas 5,3,3,3 --heap 2500m --hosts HOST,...    # version 6: --rules-version 6
# On each machine, with a copy of D and the replicas' build:
sysctl kernel.sched_autogroup_enabled=0; ./troth cluster start --dir D --host HOST --bootstrap --no-wait
tools/phase-profile/record_machine.py D HOST.jsonl.gz &    # also on the driver
# On the driver, once no replica's status has warming_up:
export TROTH_JAVA_OPTIONS='-XX:+UseParallelGC -Xms26g -Xmx26g -Xmn16g -XX:SurvivorRatio=12 -XX:+AlwaysPreTouch -XX:MetaspaceSize=256m'
bench() { ./troth bench "${@:2}" --dir D --grid --export E >>"$1.jsonl"; }
gate() { bench "$1" aligned --rate 556 --preload-rate 20000 --ramp 4 --warmup 4 --drain-seconds 150 "${@:2}"; }
bench steady-5560 steady --feeds --rate 5560 --open-rounds 50000 --ramp 60 --seconds 15 --runs 3 --seed 1
bench steady-556 steady --acknowledge --rate 556 --warmup 6 --seconds 15 --runs 3 --seed 11
gate plain-12500 --gates 1 --feeds --aligned-rounds 12500 --seconds 14 --runs 3 --seed 21
gate market-12500 --market --aligned-rounds 12500 --seconds 14 --runs 3 --seed 31
gate plain-50000 --gates 1 --feeds --aligned-rounds 50000 --seconds 30 --seed 41
gate market-50000 --market --aligned-rounds 50000 --seconds 30 --seed 51
gate plain-50000 --gates 1 --feeds --aligned-rounds 50000 --seconds 30 --seed 42    # 0.5.0 only
./troth bench export --dir D E    # then the replicas' machines can go
TROTH_JAVA_OPTIONS=-Xmx26g ./troth bench check E
tools/phase-profile/summarize_run.py steady-*.jsonl plain-*.jsonl market-*.jsonl --samples *.jsonl.gz
```

A series takes 26 minutes with its warm-up and its export. That of 0.5.0 had 9.6 million pledges in 3.0 million blocks, and 22.5 GB of evidence. Its check took 10 minutes on 8 cores, and did not re-execute the logs.
The ten late warnings that it listed were of one home, 29 to 36 s into the market gate of 50,000. The one that was traced came 10 s late, while nine in ten of that home's blocks were behind a stall.
The home probably obeyed its rules, and the checker underestimates such a backlog; that was not proved. Version 6 had 7.6 million pledges in 2.5 million blocks, and passed in 7 minutes.

### What weakens the comparison

- **The versions did not alternate.** A machine's memory holds one federation, and a switch costs 5 minutes, so 0.5.0 ran first and version 6 40 minutes later.
- **The hosts were noisier** for version 6 at 5,560/s: they took 7 to 10% of the cores, against 3 to 4%.
- **A first series of version 6 was abandoned** after its three runs at 5,560/s, which had a p99 of 647, 606 and 688 ms. One machine lost up to 66% of its time to its host, and the slowest pledges were those of its organizations.
  It was replaced, so 27 of the 28 machines are the same. That history was not checked.
- A 50,000-round gate follows at least 3.5 million earlier pledges, whose windows have not ended, beside 50,000 other open rounds.
- Version 6 runs small blocks on its network threads, which moves their time from computing to sending.

### What failed

The first recorder split the computing time by thread name, into the fold and the other stages. It showed a home whose fold was idle for 8 s of its closing, because a replica's workers run one another's stages. The table now counts them together.

## Release 0.5.0

[tools/phase-profile](../tools/phase-profile/README.md) explains the rows and counts the limits. This release reports no time of a certificate, so the driver's stands for it.

| Times in ms | steady-556 | steady-5560 |
| --- | --- | --- |
| Deadline to the home's outcome: typical / p99 | 8.1 / 36; 8.9 / 71; 9.2 / 64 | 19 / 79; 13 / 57; 14 / 86 |
| Deadline to effect, at the driver: typical / p99 | 53 / 100; 57 / 131; 57 / 146 | 77 / 150; 65 / 121; 68 / 161 |
| Deadline until the feeds return it: typical / p99 | 54 / 118; 58 / 171; 57 / 176 | 82 / 180; 67 / 142; 71 / 167 |
| The effect's limit | 28; 28; 28 | 28; 28; 28 |
| Acknowledgement of a pledge: typical / p99 | 80 / 120; 83 / 148; 85 / 141 | 111 / 190; 101 / 144; 101 / 174 |
| Its limit | 52; 52; 52 | 52; 52; 52 |
| Timely pledges acknowledged, % | 100; 100; 100 | 100; 100; 100 |
| Rounds aborted, % | 22; 18; 22 | 19; 21; 20 |
| Replicas' CPU a pledge | 59; 61; 60 | 16; 14; 13 |
| Computing, % of them | 5.9; 6.2; 5.8 | 20; 17; 15 |
| Of that: compilers / garbage collection | 1.1 / 0.1; 1.2 / 0.1; 0.8 / 0.0 | 7.1 / 0.1; 5.1 / 0.1; 3.8 / 0.1 |
| Sending: the replicas' network threads, % | 7.9; 8.2; 8.4 | 18; 17; 17 |
| Disk: storage threads / I/O wait, % | 0.8 / 0.8; 0.8 / 0.9; 0.7 / 0.9 | 1.7 / 1.2; 1.5 / 1.2; 1.5 / 1.2 |
| Other processes and interrupts, % | 9.5; 9.5; 9.7 | 13; 13; 13 |
| Taken by the hosts: all / worst machine, % | 2.6 / 15; 4.1 / 27; 4.7 / 25 | 3.8 / 20; 2.9 / 14; 3.5 / 21 |
| Idle, % | 72; 70; 70 | 43; 48; 48 |
| Threads that wait for a core | 4.4; 6.4; 6.1 | 47; 32; 30 |
| Idle on the driver's machine, % | 79; 78; 75 | 29; 44; 46 |
| A block's mean wait / commit / execute / certify | 4.6 / 5.5 / 0.7 / 1.3; 5.0 / 6.0 / 0.8 / 1.3; 5.0 / 6.2 / 0.8 / 1.3 | 13 / 7.7 / 1.5 / 1.7; 12 / 6.6 / 1.2 / 1.5; 12 / 7.0 / 1.3 / 1.5 |
| Blocks a second | 2,189; 2,258; 2,233 | 3,570; 3,575; 3,576 |
| Organizations with an election | none; none; none | none; none; org-14 |
| The last home: its replicas' CPU against the mean / waiting threads each / worst stolen % | org-25 1.1 / 0.0 / 9.1; org-41 1.1 / 0.0 / 27; org-31 1.0 / 0.0 / 25 | org-02 1.8 / 0.6 / 9.6; org-02 1.8 / 0.4 / 14; org-01 2.3 / 0.3 / 5.3 |

| Times in ms | plain-12500 | market-12500 | plain-50000 | market-50000 |
| --- | --- | --- | --- | --- |
| Deadline to the home's outcome: typical / p99 | 195 / 1,031; 214 / 1,071; 187 / 759 | 722 / 4,979; 1,536 / 3,726; 308 / 2,313 | 560 / 8,276; 592 / 2,812 | 1,394 / 67,157 |
| Deadline to effect, at the driver: typical / p99 | 1,184 / 2,136; 950 / 1,380; 849 / 960 | 2,178 / 5,796; 2,054 / 3,841; 1,044 / 2,489 | 3,414 / 8,443; 3,505 / 4,472 | 4,191 / 67,223 |
| Deadline until the feeds return it: typical / p99 | 1,425 / 2,550; 1,085 / 1,491; 1,041 / 1,133 | 2,897 / 5,795; 2,757 / 3,846; 1,194 / 2,488 | 4,385 / 8,521; 6,291 / 7,007 | 30,060 / 67,224 |
| The effect's limit | 34; 34; 34 | 34; 34; 34 | 42; 42 | 42 |
| Acknowledgement of a pledge: typical / p99 | 93 / 935; 87 / 741; 86 / 538 | 100 / 2,521; 96 / 1,422; 91 / 953 | 94 / 3,800; 99 / 5,161 | 139 / 21,054 |
| Its limit | 52; 52; 52 | 52; 52; 52 | 52; 52 | 52 |
| Timely pledges acknowledged, % | 99.731; 99.884; 99.935 | 98.459; 99.616; 99.859 | 98.096; 97.45 | 92.332 |
| Rounds aborted, % | 19; 20; 20 | 20; 21; 20 | 20; 20 | 20 |
| Phase `decided`, every own round decided: half / 90% / last organization | 92 / 549 / 2,595; 100 / 756 / 1,375; 60 / 288 / 1,058 | 428 / 3,397 / 4,979; 2,235 / 2,709 / 3,726; 151 / 1,539 / 2,313 | 456 / 5,054 / 8,611; 144 / 876 / 3,306 | 7,112 / 14,948 / 67,173 |
| Phase `effects`, the driver has those outcomes: half / 90% / last organization | 2,546 / 2,609 / 2,673; 1,475 / 1,491 / 1,504; 992 / 1,087 / 1,102 | 5,038 / 5,165 / 5,796; 3,776 / 3,810 / 3,841; 2,364 / 2,385 / 2,489 | 8,653 / 8,748 / 8,765; 3,132 / 3,740 / 5,135 | 67,208 / 67,220 / 67,249 |
| Phase `feed`, the feed has returned every effect: half / 90% / last organization | 2,553 / 2,620 / 2,693; 1,497 / 1,570 / 1,578; 996 / 1,098 / 1,137 | 5,042 / 5,179 / 5,795; 3,777 / 3,812 / 3,846; 2,366 / 2,389 / 2,488 | 8,663 / 8,754 / 8,765; 10,249 / 10,563 / 10,947 | 67,208 / 67,244 / 67,271 |
| Phase `outcomes`, every outcome, also as a bystander: half / 90% / last organization | 4,019 / 4,224 / 4,352; 2,444 / 2,468 / 2,577; 2,072 / 2,316 / 2,365 | 5,398 / 5,544 / 5,796; 4,557 / 4,580 / 4,640; 3,302 / 3,540 / 3,595 | 9,671 / 9,844 / 10,645; 5,064 / 5,192 / 5,301 | 67,850 / 67,864 / 67,930 |
| Phase `acknowledged`, every effect acknowledged: half / 90% / last organization |  | 5,192 / 5,625 / 8,312; 3,916 / 4,108 / 6,336; 2,561 / 3,942 / 5,576 |  | 67,286 / 71,429 / 75,238 |
| The oldest undecided round that a replica reported | 4,274; 2,440; 2,274 | 5,649; 4,531; 3,573 | 11,627; 8,137 | 69,844 |
| Computing, % of them | 32; 25; 24 | 44; 36; 28 | 36; 39 | 40 |
| Of that: compilers / garbage collection | 7.7 / 1.0; 3.7 / 0.6; 3.1 / 0.9 | 24 / 1.2; 11 / 1.1; 4.6 / 0.8 | 6.2 / 3.1; 3.1 / 4.1 | 9.6 / 2.7 |
| Sending: the replicas' network threads, % | 19; 18; 18 | 15; 19; 18 | 20; 18 | 15 |
| Disk: storage threads / I/O wait, % | 4.9 / 0.8; 3.8 / 0.9; 4.1 / 0.9 | 2.2 / 0.5; 2.9 / 0.6; 2.3 / 0.9 | 7.1 / 0.7; 5.3 / 0.7 | 3.3 / 0.7 |
| Other processes and interrupts, % | 11; 13; 12 | 11; 12; 13 | 11; 11 | 9.3 |
| Taken by the hosts: all / worst machine, % | 4.5 / 27; 2.9 / 28; 2.9 / 26 | 2.9 / 12; 2.5 / 21; 2.6 / 19 | 3.2 / 17; 3.6 / 25 | 4.2 / 23 |
| Idle, % | 28; 37; 37 | 25; 27; 35 | 22; 22 | 28 |
| Threads that wait for a core | 168; 143; 128 | 223; 224; 127 | 178; 188 | 162 |
| Idle on the driver's machine, % | 62; 65; 69 | 47; 32; 21 | 62; 32 | 60 |
| A block's mean wait / commit / execute / certify | 11 / 13 / 12 / 3.9; 13 / 10 / 9.6 / 2.9; 12 / 9.7 / 9.2 / 2.9 | 13 / 12 / 25 / 6.6; 14 / 13 / 13 / 4.5; 13 / 9.6 / 10 / 3.1 | 13 / 14 / 39 / 5.6; 16 / 13 / 37 / 8.9 | 15 / 12 / 188 / 27 |
| Blocks a second | 3,004; 3,174; 2,959 | 2,884; 3,126; 3,047 | 2,900; 2,917 | 2,390 |
| Organizations with an election | org-20 org-25 org-57; none; none | org-27; org-07 org-31 org-35 org-39 org-44 org-47 org-55; none | org-04 org-11 org-52; org-25 | org-01 org-03 org-05 |
| The last home: its replicas' CPU against the mean / waiting threads each / worst stolen % | org-01 2.0 / 1.3 / 27; org-07 1.4 / 1.0 / 6.1; org-01 2.5 / 0.6 / 1.0 | org-01 1.9 / 1.1 / 12; org-02 1.5 / 1.1 / 5.1; org-01 2.2 / 0.5 / 1.1 | org-01 2.1 / 1.2 / 2.9; org-45 0.8 / 1.0 / 25 | org-01 2.0 / 1.3 / 16 |
| The last participant: its replicas' CPU against the mean / waiting threads each / worst stolen % | org-20 1.2 / 1.4 / 12; org-55 0.9 / 0.9 / 6.1; org-05 1.9 / 1.1 / 26 | org-35 1.0 / 1.5 / 4.3; org-07 1.3 / 1.5 / 21; org-02 1.6 / 0.7 / 2.2 | org-07 1.7 / 1.0 / 17; org-01 1.8 / 1.5 / 5.6 | org-47 0.7 / 0.6 / 16 |

## Rules version 6, commit 5e211474

| Times in ms | steady-556 | steady-5560 |
| --- | --- | --- |
| Deadline to the home's outcome: typical / p99 | 9.4 / 44; 10 / 70; 12 / 60 | 22 / 98; 24 / 130; 20 / 101 |
| Deadline to certified effect: typical / p99 | 42 / 95; 43 / 101; 49 / 127 | 73 / 166; 88 / 230; 69 / 184 |
| Deadline to effect, at the driver: typical / p99 | 45 / 100; 45 / 102; 52 / 130 | 78 / 174; 92 / 234; 74 / 186 |
| Deadline until the feeds return it: typical / p99 | 46 / 100; 45 / 140; 52 / 135 | 88 / 187; 106 / 250; 82 / 202 |
| The effect's limit | 28; 28; 28 | 28; 28; 28 |
| Acknowledgement of a pledge: typical / p99 | 80 / 129; 81 / 126; 84 / 136 | 110 / 205; 115 / 237; 108 / 191 |
| Its limit | 52; 52; 52 | 52; 52; 52 |
| Timely pledges acknowledged, % | 100; 100; 100 | 100; 100; 99.998 |
| Rounds aborted, % | 22; 18; 22 | 19; 21; 20 |
| Replicas' CPU a pledge | 51; 69; 52 | 17; 15; 14 |
| Computing, % of them | 2.9; 5.4; 3.0 | 17; 13; 11 |
| Of that: compilers / garbage collection | 1.1 / 0.1; 3.6 / 0.1; 1.1 / 0.1 | 7.6 / 0.2; 4.8 / 0.2; 3.5 / 0.2 |
| Sending: the replicas' network threads, % | 9.7; 9.7; 9.9 | 24; 23; 23 |
| Disk: storage threads / I/O wait, % | 0.1 / 0.8; 2.2 / 1.1; 0.2 / 0.9 | 1.2 / 1.6; 1.1 / 1.7; 1.2 / 1.7 |
| Other processes and interrupts, % | 9.1; 8.8; 9.1 | 13; 12; 13 |
| Taken by the hosts: all / worst machine, % | 3.2 / 25; 3.0 / 16; 5.0 / 27 | 7.0 / 46; 9.5 / 51; 8.3 / 46 |
| Idle, % | 74; 70; 72 | 37; 39; 41 |
| Threads that wait for a core | 3.0; 4.7; 3.5 | 62; 57; 42 |
| Idle on the driver's machine, % | 79; 84; 83 | 44; 52; 44 |
| A block's mean wait / commit / execute / certify | 3.9 / 5.9 / 0.7 / 1.3; 4.0 / 6.1 / 0.7 / 1.3; 4.1 / 6.5 / 0.8 / 1.3 | 8.5 / 9.9 / 1.7 / 2.1; 8.6 / 12 / 1.7 / 2.1; 8.2 / 9.8 / 1.4 / 1.9 |
| Blocks a second | 1,883; 1,904; 1,904 | 4,732; 4,618; 4,689 |
| Organizations with an election | none; none; none | none; none; org-05 |
| The last home: its replicas' CPU against the mean / waiting threads each / worst stolen % | org-01 2.1 / 0.0 / 8.8; org-01 2.0 / 0.0 / 6.0; org-01 2.2 / 0.0 / 11 | org-24 1.1 / 0.6 / 46; org-43 0.8 / 0.2 / 11; org-07 1.5 / 0.3 / 23 |

| Times in ms | plain-12500 | market-12500 | plain-50000 | market-50000 |
| --- | --- | --- | --- | --- |
| Deadline to the home's outcome: typical / p99 | 160 / 1,218; 138 / 1,198; 126 / 646 | 308 / 3,968; 1,203 / 5,259; 381 / 1,881 | 612 / 7,823 | 1,014 / 10,856 |
| Deadline to certified effect: typical / p99 | 1,327 / 1,557; 1,351 / 1,627; 771 / 945 | 1,455 / 3,963; 3,417 / 5,520; 999 / 2,102 | 7,849 / 7,902 | 4,068 / 11,099 |
| Deadline to effect, at the driver: typical / p99 | 1,360 / 1,572; 1,364 / 1,641; 784 / 961 | 1,512 / 3,968; 3,431 / 5,532; 1,012 / 2,115 | 7,849 / 7,902 | 4,095 / 11,107 |
| Deadline until the feeds return it: typical / p99 | 1,541 / 1,913; 1,673 / 2,314; 1,075 / 1,336 | 2,231 / 4,033; 4,993 / 5,207; 1,228 / 2,187 | 9,284 / 9,722 | 6,094 / 11,179 |
| The effect's limit | 34; 34; 34 | 34; 34; 34 | 42 | 42 |
| Acknowledgement of a pledge: typical / p99 | 82 / 834; 86 / 1,110; 78 / 580 | 94 / 1,389; 94 / 1,936; 93 / 922 | 92 / 5,533 | 106 / 3,749 |
| Its limit | 52; 52; 52 | 52; 52; 52 | 52 | 52 |
| Timely pledges acknowledged, % | 99.744; 99.884; 99.974 | 99.704; 99.782; 99.859 | 96.504 | 98.231 |
| Rounds aborted, % | 19; 20; 20 | 20; 21; 20 | 20 | 20 |
| Phase `decided`, every own round decided: half / 90% / last organization | 63 / 170 / 1,218; 69 / 164 / 2,318; 44 / 108 / 646 | 223 / 1,896 / 3,968; 1,337 / 2,387 / 5,259; 777 / 1,793 / 1,883 | 172 / 1,934 / 9,972 | 3,228 / 4,786 / 11,390 |
| Phase `certified`, every own effect certified: half / 90% / last organization | 785 / 1,289 / 1,557; 1,456 / 2,338 / 2,376; 624 / 678 / 945 | 2,737 / 2,760 / 3,963; 2,948 / 3,011 / 5,689; 1,927 / 2,071 / 2,209 | 9,321 / 9,402 / 11,150 | 11,428 / 11,436 / 11,614 |
| Phase `effects`, the driver has those outcomes: half / 90% / last organization | 803 / 1,298 / 1,572; 1,460 / 2,341 / 2,377; 631 / 684 / 961 | 2,747 / 2,811 / 3,968; 2,955 / 3,044 / 5,697; 1,938 / 2,074 / 2,226 | 9,322 / 9,404 / 11,151 | 11,432 / 11,446 / 11,630 |
| Phase `feed`, the feed has returned every effect: half / 90% / last organization | 1,855 / 1,916 / 2,239; 2,221 / 2,357 / 2,389; 868 / 994 / 1,482 | 2,771 / 2,835 / 4,033; 2,964 / 3,042 / 5,207; 1,945 / 2,089 / 2,266 | 9,325 / 9,405 / 9,996 | 11,433 / 11,465 / 11,695 |
| Phase `outcomes`, every outcome, also as a bystander: half / 90% / last organization | 808 / 1,298 / 1,572; 2,509 / 2,804 / 2,922; 632 / 684 / 961 | 2,747 / 2,811 / 3,968; 3,056 / 3,249 / 5,697; 2,072 / 2,280 / 2,405 | 9,337 / 9,737 / 11,151 | 11,432 / 11,446 / 11,630 |
| Phase `acknowledged`, every effect acknowledged: half / 90% / last organization |  | 3,165 / 5,058 / 6,972; 3,278 / 4,676 / 7,203; 2,887 / 5,050 / 6,782 |  | 60,949 / 61,926 / 71,702 |
| The oldest undecided round that a replica reported | 1,499; 2,774; 1,759 | 2,762; 3,354; 2,328 | 11,125 | 14,892 |
| Computing, % of them | 36; 28; 29 | 22; 30; 27 | 46 | 27 |
| Of that: compilers / garbage collection | 9.0 / 1.8; 4.5 / 1.5; 3.6 / 1.1 | 3.8 / 0.8; 4.6 / 1.4; 2.3 / 1.1 | 13 / 3.9 | 2.9 / 2.7 |
| Sending: the replicas' network threads, % | 22; 22; 22 | 22; 25; 26 | 19 | 22 |
| Disk: storage threads / I/O wait, % | 4.8 / 0.7; 4.8 / 1.0; 3.2 / 0.9 | 2.1 / 1.0; 3.2 / 0.8; 3.2 / 1.0 | 5.5 / 0.6 | 4.6 / 1.1 |
| Other processes and interrupts, % | 11; 11; 12 | 12; 13; 12 | 9.4 | 11 |
| Taken by the hosts: all / worst machine, % | 1.6 / 6.3; 3.7 / 16; 1.8 / 13 | 4.1 / 28; 4.6 / 42; 5.6 / 40 | 3.8 / 30 | 3.2 / 25 |
| Idle, % | 23; 30; 31 | 37; 24; 25 | 16 | 31 |
| Threads that wait for a core | 192; 148; 161 | 134; 220; 184 | 221 | 112 |
| Idle on the driver's machine, % | 60; 73; 58 | 15; 20; 21 | 64 | 17 |
| A block's mean wait / commit / execute / certify | 9.8 / 12 / 12 / 3.8; 10 / 13 / 11 / 3.6; 9.3 / 11 / 10 / 3.4 | 10 / 12 / 12 / 3.9; 9.9 / 14 / 17 / 4.3; 10 / 13 / 14 / 3.9 | 11 / 15 / 69 / 11 | 9.7 / 10 / 29 / 5.0 |
| Blocks a second | 3,141; 3,011; 3,217 | 3,499; 4,127; 3,943 | 2,741 | 3,310 |
| Organizations with an election | none; none; none | org-07; org-15 org-17 org-23 org-31 org-39 org-55; org-43 | none | org-25 |
| The last home: its replicas' CPU against the mean / waiting threads each / worst stolen % | org-01 1.4 / 1.0 / 3.0; org-03 1.6 / 1.0 / 16; org-01 1.7 / 0.9 / 6.4 | org-01 2.0 / 0.7 / 25; org-01 1.4 / 1.1 / 42; org-57 1.0 / 1.1 / 40 | org-17 1.2 / 1.7 / 30 | org-01 2.3 / 1.1 / 25 |
| The last participant: its replicas' CPU against the mean / waiting threads each / worst stolen % | org-01 1.4 / 1.0 / 3.0; org-15 1.2 / 0.8 / 16; org-01 1.7 / 0.9 / 6.4 | org-01 2.0 / 0.7 / 25; org-01 1.4 / 1.1 / 42; org-49 0.9 / 1.2 / 40 | org-02 1.6 / 1.4 / 4.8 | org-09 1.4 / 1.0 / 25 |
