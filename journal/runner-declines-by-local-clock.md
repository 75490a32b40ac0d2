# A runner with a fast clock declined live effects

**Found by** a model that read the code.

**Symptom.** A runner whose clock was past the end of a window declined that effect, finally, and also for its partner. With a fast clock it also omitted the decline of a lost condition.

**Cause.** The local clock decided whether a window had ended.

**Fix.** Those declines use `clock_time` of the status, and wait while it is unknown. An effect that has ended only locally is not acknowledged either, because this runner would not deliver it: the home then warns. It stays in the schedule, and starts if the clock is corrected in time. The timers remain local, since they must run without the organization.

**Tests.** The scenario `fast-clock`.

**Cost.** One status request for each batch of ended effects.
