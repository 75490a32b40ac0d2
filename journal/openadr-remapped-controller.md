# A controller kept the events of its former resource

A model that tested the clients found it.

Two controllers had each other's `resource`. After the correction, neither got a cancellation, so one that ignores omissions ran
both plants' events. The state is stored by resource, but it describes a controller.

The file now lists the controller's certificates. At start a session copies the events of every other file that lists one of its
certificates, and stores them before any file is rewritten. They are not in its log, so it cancels them. Naming the file by `ven_id`
would not work, because that defaults to the resource's name.

`VenSessionTest.cancelsTheEventsOfTheResourceThatTheVenHadBefore` shows it. A session whose certificates are new to its file reads
all state files at start, and a renewed certificate costs one new version of each event.
