# A frozen history store kept a replica from exiting

**Found by** a model that tested [history storage](history-storage.md) on real processes, with `fsfreeze`.

**Symptom.** A replica with a write in the frozen file system survived `SIGKILL`, and held its lock and ports until the thaw, so it could not restart. All replicas share the stores.

**Cause.** Such a write sleeps uninterruptibly, and a process keeps its file descriptors until its last thread has ended. The time limit of a store's calls only stops waiting for that thread.

**Fix.** A child process does the writes of each directory store, and gets the objects through a pipe. It inherits no lock or socket. It starts with the first write, drops an object that arrives
incompletely, and exits at the end of its input. Reads stay in the replica, since a freeze does not block them. The unit has `KillMode=process`, or systemd would wait for the blocked child before a restart.

A process for each object would cost a JVM's start for every 4 MiB. Shell tools would repeat the store's rules for syncs and permissions.

**Cost.** One JVM with a heap of at most 64 MiB for each directory store, on a replica that has written to it. A store's writes are serial. Each restart during a freeze can leave one blocked child until the thaw.

**Test.** A freeze needs root, so `SubprocessDirectoryStoreTest` shows only that the child writes, is replaced, and ends with its input. With a frozen ext4 image and three replicas, one replica outlived `SIGKILL`
before the fix. With it all three exited, restarted during the freeze, and offloaded after the thaw, and no child remained (one run each). The unit's change has not run under systemd.
