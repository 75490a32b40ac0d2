# Valid times and durations were refused as malformed

A model that tested inputs sent `P1W` and `PT0.5H`, and was told to use "an ISO 8601 duration without months or years". A leap second
and ten decimals were "not RFC 3339". The error for `--window START/P1M` did not name the option.

`Duration.parse` and `OffsetDateTime.parse` take subsets of the two standards, and our messages described the whole.

- A time still goes through `OffsetDateTime.parse`, after digits below a millisecond are cut and a leap second becomes `59.999`. The
  [unreleased work](unreleased-speed-work.md) parsed times itself, and moved a leap second into the next minute. That puts `60.5` after
  the following `00.2`, so it was not taken.
- A duration is the exact decimal sum of its parts, and must be whole milliseconds. A sign inside it, as in `PT1H-5M`, was an extension of the
  JDK and is no longer read.
- `Durations.parse` throws the type of exception to which the option's name is added.

`TimesTest` and `ArgumentParsingTest.namesTheOptionOfADurationInMonths` show them. The former replaces a test that asserted the four
refusals. The cost is two regular expressions for each time in JSON, and was not measured.

The first fix took second 60 in any minute. A model that tested it opened a round whose window began at `14:05:60`, and got `14:05:59.999`.
Second 60 is now accepted only at the end of a month in UTC. `TimesTest.refusesAnInvalidTime` has three such cases.

## The Python client

A model that reviewed the client found that `prepare_resource_update` raised `ValueError` for a lowercase `z` and for a leap second, which the server accepts. It compares windows through `datetime.fromisoformat`,
which takes neither. `parse_millis` now converts to upper case, and reads second 60 as `59.999`. The server still decides which minutes can have one.
`test_keeps_agent_budget_if_repeated_time_has_lowercase_letters_and_leap_second` shows it.
