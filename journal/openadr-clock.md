# One poll with a wrong clock dropped events for good

A model that tested the OpenADR adapter found it.

With the adapter's clock 3 hours ahead for one poll, a cancellation was never sent. At 4 days ahead, a current effect vanished from
every later distribution. Both the session and the feed's cache discarded what had ended by that clock, and the cursor never went back.

The adapter no longer reads its own clock. It takes the majority's time from the replica's status. That also keeps a step back
from repeating a cancellation's number. Expiring by the lesser of the two clocks would have repaired the lasting damage, but the poll
during the step would still have omitted, and so cancelled, every event. Block time alone stands still in an idle organization.

`OpenAdrTest` cannot move a clock, so `ArchitectureTest.openAdrDispatchReadsNoClock` forbids the call, and every test of
`VenSessionTest` runs on the log's time. A run with libfaketime on the real process passes. Each request costs two status calls.
