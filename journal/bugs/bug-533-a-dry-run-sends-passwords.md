# Bug 533: a dry run sends console passwords to hosts that the domain never reaches

**State:** fixed.

**How it showed.** An independent review of the connector to libvirt found a VNC password in the files that a candidate's move hook was given in a dry run.

**Cause.** Ferry asked libvirt for the migratable XML without the flag for secrets. libvirt includes them in that form all the same. The description of a stopped domain with local disks had the same mistake.

**Fix.** The source removes passwords and disks' cookies itself (`vm/libvirt/passwords.go`).

**Cost.** None.

**Test.** `TestADryRunSendsNoPassword`.
