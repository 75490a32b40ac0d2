# An empty option selected its default

A model that tested the clients ran `troth open --audience ,`, as two unset shell variables would give. The round was announced to every
organization. `--grace 0s` became 3 s.

**Cause.** Picocli drops a list's trailing empty items, and the API reads an empty list, an empty name and 0 as absent. For the same reason,
`cluster stop --only ,` selected every replica, `resource put --agent ,` kept the agents, and an empty `--product` meant `shed`.
A model that read the code found that an empty `--home` or `--product` of `troth updates` selected every round.

**Fix.** One check refuses any list option that has only separators. `--grace` needs at least 1 ms, and `--product` and `--home` a name.

**Test.** `EmptyValuesTest`, whose cases fail without the fix.

**Cost.** A script that passed such a value for the default must omit the option.

A model that tested this fix found that `token create --subject ""` still created a token, with the default subject. It is refused too,
and `EmptyValuesTest` has a case for it.
