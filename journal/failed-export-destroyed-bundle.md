# A failed export destroyed the bundle that was there

## Found

A model that tested operators' inputs exported a round twice to one path, the second time under a limit on file size. The command failed,
and left half a bundle in place of a valid one.

## Cause

`audit export` truncated the output file and wrote into it.

## Fix

It now uses the routine that writes configuration files: a temporary file in the same directory, a sync, a rename and a sync of the
directory. A plain rename would have broken two uses that worked, so a symbolic link is resolved first, and a pipe or a device is still
written in place.

## Tests

`AuditCommandTest.keepsTheExistingBundleIfAWriteFails` runs the command under `ulimit -f`. `exportsThroughASymbolicLink` covers the link.

A model that tested the fix found two regressions: the umask reduced a replaced file's mode from 664 to 644, and a dangling symbolic link
was replaced instead of followed. The mode is now restored, and such a link is written through. `keepsThePermissionsOfAReplacedBundle` and
`createsTheMissingTargetOfASymbolicLink` show them.

## Cost

An export needs permission to create a file in the output's directory, and room for both copies until the rename.
A replaced file gets the owner and group of a new file.
