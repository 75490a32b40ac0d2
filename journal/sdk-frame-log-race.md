# The Java SDK could log its token

**Found by** a model that ran the client's tests on an overloaded machine. `FrameLogFilterTest.logsNeitherTheTokenNorANewSecret` failed once, with the
bearer token in gRPC's frame log.

**Cause.** The SDK installed its log filter when a call started. gRPC begins to connect earlier, when the call is created, and on another thread. If that
thread won, the connection got an unfiltered logger for its whole life.

**Fix.** The filter is installed before the call is created.

**Test.** `FrameLogFilterTest.installsTheFilterBeforeACallCanConnect`, which fails without the fix. There is no cost.
