# A controller that refuses a warning's modification is declined

Found by a model that tested the [fix for warnings](openadr-warnings.md), on real processes with a scripted controller. Still open.

A running round's home was paused for 20 s, and a plant's event got `HOME_UNREACHABLE` under a higher number. Its controller opts out of any modification of an active event, so the effect was declined. Release 0.4.0 sent no modification, and the plant kept delivering.

No fix was built. The `optOut` cannot be ignored, since the controller may have stopped. Modifying only events that have not begun would avoid this case, but leave the adapter's log as a running plant's only warning.

Expected failure: `EventUpdateTest.declinesAnEffectInDeliveryIfTheVenRefusesAWarningsModification`.
