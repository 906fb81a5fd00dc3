# Bug 122: inputs and outcomes that were not checked

**State:** fixed.

An independent review found these four.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After one order with a malformed duration, such as 4 seconds and -5 nanoseconds, `ferry history --json` and the page failed for everybody. | Only an order's time was checked for being well formed. | Its deadline, `keep` and `max_silence` are too. An order that was accepted earlier is not repaired. |
| A `ferry vm adopt` that adopted nothing was recorded as `done`. | Its failures are in the response, and the event went by the call's error. | The event is `failed` unless every domain was adopted, and says how many were. |
| `ferry move db --to ""` moved the VM anywhere, and `--tenant ""`, `--disk ""`, `--revoke ""` and `--exclude ""` were ignored likewise. | Only names were guarded against an unset shell variable. | A command that uses the API refuses any empty flag but `--after`, `--cmdline` and `--reason`. |
| `ferry host add` took a name with control characters, and a rack with a host's name. | A third party has no certificate, and the store checks only what hosts write. | The controller applies the same rules. |

**Cost.** A script that passes an empty flag to mean its default now exits 2.

**Tests.** `TestAnOrderWithAMalformedDurationIsRefused`, `TestAnAdoptionThatFailsIsNotRecordedAsDone`, `TestAnEmptyFlagIsBadInput` and `TestAThirdPartysNamesAreChecked`.

**Tried again.** An independent review repeated the empty flags, and searched the documents, the tests and the commands that Ferry prints for one that passes an empty flag. None was found. An empty entry in a list is refused too, and completion still works.
