# Bug 481: `vm stop` and `vm reboot` refuse a domain

Fixed. `TestADomainIsRebootedStoppedAndStarted` checks it.

**The cause.** The refusal dated from when Ferry could neither boot a domain nor shut one down. `vm start` and a drain's restart had since learnt both. An independent review found the gap.

**The fix.** Both commands take the same steps as for any VM. A reboot on the domain's own host ignores what would keep it from booting elsewhere, such as its snapshots. `--force` also ends a suspended domain.
