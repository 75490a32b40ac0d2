# The required answer exceeded the adapter's body limit

A model that tested the OpenADR adapter found it, with OpenLEADR.

With a month of 15-minute effects, 2,976 events, the VEN's single `oadrCreatedEvent` was above 1 MiB. It got 413 each time, with
nothing in the log, so its `optOut` was never recorded. The adapter required an answer to every event, and its limit was a constant.

The limit is now at least 2 KiB for each event of the VEN's largest distribution, so the VEN is identified before its body is
read. A 413 is logged. The `optOut`s of a request are logged before its `optIn`s, which are written one at a time. I did not
ask for answers to only some events: a trip of a later one would have no way in.

`OpenAdrTest.acceptsAnAnswerToEveryEventOfALargeDistribution` shows it. A VEN with 20,000 events may now send 41 MB.

## The answers were logged one by one

A request with 2,976 answers then took one commit for each, and got 503. If every answer matches a sent event and no two share an effect, the adapter now sends 256 at a time,
and the sequential pass finds them logged. Other requests keep their order.
