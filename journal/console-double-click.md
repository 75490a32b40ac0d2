# A double-click declined another pledge

## Found

A model that tested the console in Chromium double-clicked "Decline…" beside the fifth of twelve pledges, typed a reason and pressed Enter.
The second pledge was declined, which is final.

## Cause

The first click inserted the prompt above the table. That moved the rows, so the second click hit another row's button and replaced the
prompt. The keyboard had the same kind of fault: rows were patched by index, so a focused button came to mean another pledge when a row
above it disappeared.

## Fix

- On every page, a repeated click is cancelled unless it hits the control that the first click hit. Moving only this prompt below the table
  would have left the other controls that change the layout.
- A table row is keyed by its item's id, and is never reused for another item.
- The prompt cannot be closed while its request is in flight. Closing it had hidden a failed decline.

## Test

`ConsoleAccuracyTest.declinesTheDoubleClickedPledgeAndReportsAFailureAfterEscape`. It sends both clicks to one point through the DevTools
protocol, and waits for the prompt between them, so it does not depend on the browser's frame timing.

## Two separate clicks

The first fix treated a symptom. Two clicks 650 ms apart are no double-click, so the second still hit the row that the prompt had moved under
the pointer, and t3 was declined for t6. A longer interval would only move that limit.

The prompt is now a modal dialog. It moves nothing, and no other row can be activated while it is open. A click on its backdrop keeps the
focus in the reason. `ConsoleAccuracyTest.declinesTheFirstClickedPledgeAfterTwoSeparateClicks` failed before.
