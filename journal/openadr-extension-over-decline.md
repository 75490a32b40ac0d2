# An extension over an old decline replaces a running event

Found by a model that tested the connectors, on real processes. Still open.

An effect for a later window is declined. Another runs as its own event. A third overlaps both windows. The running event is cancelled, and the same distribution has
its replacement with the right power, where a modification was expected. That matters if the controller ramps down at a cancellation, or refuses the new id.

`EventSchedule.createEvent` hashes every declined effect that overlaps the event's present span into the id, so the id changes when the span grows over one.

No fix was built. Counting only the declines of former members changes ids that 0.4.0 has sent, so an upgrade would itself replace running events, and `PastEvents` would have
to replay both rules after a lost state file. Keeping the old id in `RetainedEventIds` would only postpone the replacement to the next restart, and that replay would not list the longer event.

A refused replacement is [now asked for again](openadr-unanswered-replacement.md), and declined.

Expected failure: `EventUpdateTest.replacesARunningEventThatIsExtendedOverAnEarlierDecline`.
