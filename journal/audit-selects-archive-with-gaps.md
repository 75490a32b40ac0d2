# An audit with `--dir` could select an archive with gaps

Found by a model that tested the operator's tools, by reading.

`audit replay` and `audit export` took each organization's longest archive. That can belong to a replica that still copies the blocks which its state transfer skipped, although another has them all.

An archive without a `skipped-N` file now comes first, and then the longest. `AuditFilesTest` shows the order. The complete archive can be shorter, and the audit then ends at its height.
