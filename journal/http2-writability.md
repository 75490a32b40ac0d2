# A response that never ended

## Problem

A large gRPC response sometimes arrived without its trailers, if the client tuned its HTTP/2 window
([load-generator.md](load-generator.md)). The SDK hid this with a fixed window, and every other client stayed exposed.

## Cause

The suspect was Vert.x, which toggles a flag on each writability notification. That is fragile, but it is not the fault:
the notification never comes. This sequence is from reading Netty's flow controller, and the experiments below fit it.

1. The message fills the stream's window. Netty marks the stream unwritable, and Vert.x queues the trailers.
2. A `SETTINGS` frame enlarges the window. Netty writes the rest of the message, which passes the channel's high water mark
   of 64 KiB, and skips its check of the streams because the channel is now unwritable.
3. The socket takes everything before the event for that change is delivered. Netty compares the channel with its last
   known state, finds no change, and checks no stream.

Any later `WINDOW_UPDATE` for the stream repairs it. A client that has just enlarged its window sends none.

## Experiments

A client that writes its own frames, waits for its window to fill, and then sends one `SETTINGS` frame. Two runs each:

| Response | First window 1,000 B | First window 65,535 B |
| --- | --- | --- |
| Under 65 KB | Ends | Ends |
| 92 KB, 122 KB | Hangs | Ends |
| 162 KB, 222 KB | Hangs | Hangs |

It hangs exactly when more than 64 KiB remain. Three attempts to show this with Vert.x's own client failed, probably because
it sends further `WINDOW_UPDATE` frames, so `FlowControlTest` writes frames too.

## Fix

`WritabilityRecheck` makes the controller evaluate every stream whenever the channel becomes writable, by adding 0 to each
window. With plain grpc-java, four pages of 4 to 8 MB on each new connection:

| Server | Connections that hung |
| --- | --- |
| Before | 4 of 150 |
| After | 0 of 500 |

Vert.x's other HTTP/2 implementation toggles the same flag, and was not tried again. The fix needs Vert.x's internal
`ConnectionBase` to reach the pipeline, and the test fails if an upgrade breaks that.
