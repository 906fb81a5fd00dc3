# Bug 2016: `store backup /dev/stdout` saves nothing, and replaces the device

**State:** fixed.

**Found by.** An independent review of the operator's tools.

**How it showed.** The command exited 0, and its output held only its message. `/dev/stdout` and `/dev/null` became regular files with the ledger in them.

**Cause.** `durable.WriteFile` renames a new file over its path, whatever is there. It also replaced links and pipes, and `ferry join` did the same to a linked settings file.

**Fix.** A backup is streamed to a pipe, a character device or an open descriptor, and the message then keeps off the standard output. A link is followed. A link that leads nowhere, a directory and a block device are refused.

`WriteFile` itself still follows no link, since daemons use it in directories that others may write.

**Cost.** None.

**Test.** `TestABackupReplacesNothingButARegularFile`.
