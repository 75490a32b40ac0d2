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

## Cost

An export needs permission to create a file in the output's directory, and room for both copies until the rename.
