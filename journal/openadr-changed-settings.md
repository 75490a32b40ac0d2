# A corrected sign did not reach the controller

A model that tested the OpenADR adapter found it, with OpenLEADR.

After `sign` was corrected and the adapter restarted, the controller kept -40,000 kW. The id and the number derived from the log
alone, so the VEN took the event for one that it had.

The state file now has every setting that enters an event, and a difference raises each current event's number once. My first
rule compared only a stored value, which misses a lost file and the file of 0.2.0. Raising every number whenever the value is
unknown would give a new installation's first event a number of 1.8 billion. So with an unknown value, only answered events are
raised; the others are [repeated](openadr-lost-opt-out.md) anyway.

`VenSessionTest.raisesTheNumberOnceWhenTheSignalSettingsChange` shows it. The cost is one new version of each answered event at the
upgrade, and after a lost file.
