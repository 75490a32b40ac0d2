# Pledge states in pages, and the cost of a gate's checkpoint

**Problem.** At the busiest organization, encoding and hashing checkpoint rows took 42% of the CPU time in the 3 s after a gate of 12,500 market rounds. On real replicas with 50,000 plain rounds,
checkpoints took a fifth of a typical organization's samples around the gate. A count by table showed the largest part by bytes: a home's chunk of 32 offers also held their states,
so the decision and each wave of acknowledgements made the next checkpoint encode, hash and write the offers again. That was 7.7, 6.0 and 4.0 MB in three checkpoints, of 18, 12 and 6.

**Result.** Those chunks are written once. The rows cost about a tenth less after the decision, and a third less after the acknowledgements. The block that captures them still exceeds 20 ms.

## Layout

In a round of rules version 6, a `PledgeStatePageRow` has the states of 256 pledges: one byte for the disposition and the response, and a list of the few states with a further field.
The first page is in the round's row, so a small round has no more rows than before. Any other is a row of the history, exists only once a state has changed, and is one entry of the digest.
Rounds of earlier versions keep their chunks and their bytes, so nothing new is written before version 6 is active.

Two further changes alter no row, and apply to every version:

- The fold makes a shallow copy of a changed participation, and the checkpoint's thread builds its row.
- Rows are sorted table by table. A retirement's two rows alternated between two tables, which hid the ascending runs from the sort.

## Measurements

`tools/executor-benchmark -Dorganizations=60 -Dgrid=true -Drate=556 -Dblock-millis=20 -Daligned-rounds=12500 -Dgate=market`, at the busiest organization. Both builds replayed one recording, alternately, three times with two warm passes each.
The load average was over 100. The three changes were not timed apart, and RocksDB's writes and compactions are not included.

| | Before | After |
| --- | --- | --- |
| Rows after the decision, ms; MB allocated | 184 to 265; 123 | 170 to 227; 109 |
| Rows after the acknowledgements | 124 to 187; 78 | 82 to 120; 57 |
| Longest fold in the first of those intervals, ms | 21 to 38 | 22 to 28 |

## What remains

Shares of a typical organization's checkpoint on real replicas, before these changes: expanding hashes 18%, building and encoding rows 16%, finding the previous hashes 12%, RocksDB 12%, sorting 10%, and hashing 9%.
It is the home of few rounds, so pages do not help it. Its cost is two rows for each of the federation's rounds: a deletion of the live one, and the retired one.

| Option | Result |
| --- | --- |
| Expanding with the native provider | It has no AES-CTR. Over half of an expansion is the JDK's key schedule |
| Reading the previous rows with `multiGet` | It reports a failed read as an absent row |
| Encoding on several threads | Not built. It saves no CPU time, and after a gate no core is idle |
| Capturing rows ahead, between blocks | Not built. Only the building of a row has no side effect, and the leader proposes the checkpoint as soon as the gate is over |
| **Rounds without own pledges in packs** | The next step. A pack is one entry of the digest and one row of RocksDB for about 25 rounds. It needs a row for each home and deadline that says which of them are live |
