# An admin's budget raised a capacity that an agent had lowered

A model that tested the clients found it. An agent had derated a battery from 40 to 10 MW. `resource put --energy-budget` by an admin made it
40 MW again, although the command promises to change only what it is given. It edits the ceiling, and the fold lets an admin's
limits replace all of the agent's. An import that changed the capacity dropped the agent's steps in the same way.

No single put changes the ceiling and keeps the agent's values. Copying them into the ceiling would make a temporary derating
permanent, and the agent could not undo it. So `LimitKind` refuses the change until the admin states each limit that the agent has changed.

`editsKeepTheCeilingAndTheAgentsLowerCapacity` shows both commands. Its last put relied on the fault, and now has `--clear steps`.
The cost is that extra option.
