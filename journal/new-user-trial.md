# A new user's trial

The manual's examples run as tests, but a test makes no mistakes. So a model that had not seen the source used Troth at `d65143e`
with only the README and `docs/`, and made the mistakes that users make.

It was [repeated](#the-second-trial) after the core had been rewritten for speed.

## What was done

- From a `file://` clone, with Java 17 as the default: the first `./troth` built in 23 s, and the README's round finalized.
- From the release archive: three organizations in separate directories, which exchanged only `organization.json`. All ran as
  one Unix user, on one machine.
- Resources were imported from files that LibreOffice 7.4 saved with German, French, Swiss and US number formats, in UTF-8,
  Windows-1252 and UTF-16, and as `.xlsx`, `.xls` and `.ods`. Excel was not available. Its byte order mark, CRLF, `sep=;` line and
  trailing rows were added to LibreOffice's output.
- A round was opened from the console in Chromium, with a German locale and time zone. The Python example agent pledged,
  OpenLEADR 0.5.34 received the other pledge's effect and opted in, and the exported round verified in a process without a network.

With correct input, every step worked at the first attempt. No CSV file was misread: each gave the right numbers or was refused.

## What got in the way

| Mistake | What happened | Now |
| --- | --- | --- |
| One organization assembled the file with `--id Hiraeth`, the others with `hiraeth` | Everyone was ready with `PEERS 2/2`, and no round ever arrived. Only the log said why. | Both sides report the other as unreachable, and the log names both ids |
| It then corrected the id and restarted | **The replicas continued the old log under the new id.** They served requests, but backup and replay failed at height 1, for good. | A data directory records its federation id, organization and initial keys, and a replica refuses another's |
| A replica got another organization's data directory | It started, and Raft began to truncate that log | As above |
| The TLS key of another replica, another organization's certificate, or no signing key | The replica started. The first gave a BoringSSL error at each handshake, and the others no message. | It refuses to start, and names the file |
| The same with the OpenADR adapter's key | It logged "Started" | It refuses to start |
| A mistyped round in `troth pledge` | After 30 s, "the result is unknown" and status 75, in 5 of 6 tries on a busy machine. By reasoning, the cold JVM failed over from a healthy replica, which leaves an earlier copy unaccounted for. | Commands fail over after 3 s instead of 480 ms: `UNKNOWN_ROUND` in 3 of 3 tries |
| A CSV file in UTF-16, or in Windows-1252 with no-break spaces in numbers | Errors about names such as `?b?a?t?` or a number that looked valid, all on one line | The message names the encoding, and each row has a line |
| A token file with a byte order mark | "must be printable ASCII" | It is read, as are a replica's PEM files |
| A directory or a missing file as an argument, a URL or address of the wrong form | Java class names and parser internals | One description of file errors, and a message with the expected form |
| `troth help`, `troth --version`, `troth opn`, `--deadline 10m` | Usage errors with no hint | The first two work; the others suggest `open` and `+10m` |
| A wrong file, token or resource for the Python agent | A traceback | One line |
| Reading the manual | It did not say how to try a deployment on one machine, that `troth` must be on `PATH`, or that OpenLEADR needs `disable_signature` | It does |

The first two rows are the ones that matter. The printed SHA-256 would have shown the mistake, but nothing made anyone compare it.

## Left as it is

- MW with three decimals, such as `40,500`, needs `--decimal-mark`, even if another row leaves only one reading. Guessing
  from other rows would make one cell's meaning depend on the rest of the file, and a wrong guess is a factor of 1,000.
- The console refuses `60,5` and `07.01.2027`, and shows the accepted form beside the field.
- At the very first start, a replica that waits for the others suggests `declare-disk-intact`. It cannot tell a first start from a lost disk.

## The second trial

A model repeated the trial from the release archive, with three organizations that exchanged only `organization.json`. A capped
round was opened in Chromium, the Python agent pledged a battery with an energy budget, OpenLEADR opted in, and the bundle verified.
So did backup, restore, revocation, grpcurl and a Prometheus server with the manual's configuration. Every outcome and amount was right.

It then saved CSV, federation, organization, replica, adapter, token and receipt files in 307 other ways, such as with other
separators, encodings and line endings. None was misread. The faults were elsewhere:

| Action | What happened | Now |
| --- | --- | --- |
| Renaming the first admin token to `Jane Doe` in `node.json` | **It worked, and could never be revoked**, because a revocation validates the name | The replica refuses to start |
| A mistyped resource in the effect feed's filter, with any token but an agent's | **Empty pages forever**, so the plant would never be told to act | 404 |
| Late effects after an outage of more than 5 minutes, in `promtool test rules` | **No alert.** The counter was already 1 at the first scrape, so it never increased | A nonzero counter in a replica's first 5 minutes alerts too |
| `troth show` or `rounds` away from the home | The organization's own pledges appeared as the round's total | `40 MW pledged by south` |
| `troth show` or `audit explain` of a capped round | No cap, `decide_by` or audience | They are printed |
| `--window 2027-01-09T15:00/16:00` | The end was read as today's 16:00 | It has the start's date, as in ISO 8601 |
| `curl -I` on a health check | An HTTP/2 protocol error, from a 405 with a body | 200 |
| An empty token file, a missing output directory, a bundle with CRLF, `NaN` in JSON, another federation id | No file name, a Java class, "format version", a parser option, only one of the two ids | Each names its cause |
| Python: an empty name; a path in place of a `Federation` | The whole listing came back as one resource; `AttributeError` | `ValueError`; `TypeError` |
| The console's graph of 300 pledges | The first failed pledge's component filled all 24 nodes, and hid the other 10 failures | It shows failed pledges and their causes |
| A round with a pledge on a line | The committed rows added up to 125 MW under a total of 100 MW | A note gives the difference |
| A round that waits for an organization | Nothing said how many MW depended on it | The table of organizations has MW |
| The console by keyboard | Focus was lost at each step, and the graph was unreachable | [Focus follows the task](../docs/console.md#keyboard) |
| A window of 390 px | Five rows of top bar, and chart labels too small to read | Three rows, and a chart that scrolls |

The first fix for a selected pledge dimmed the unrelated edges. The screenshot still had 24 nodes, mostly siblings, with the
selected one at the bottom. Drawing only its neighbors made the dimming unnecessary.

Left as it is:

- A condition may name an organization that does not exist, such as `eats:line-2`. The pledger's organization need not know every
  organization that the home knows, and the outcome names the false condition.
- The API does not give a pledge's product, so the console cannot mark which row is a line. Nor does it give a budget's remaining energy.
- `promtool check metrics` objects to two of Micrometer's names, `process_cpu_time_ns_total` and `system_cpu_count`.
