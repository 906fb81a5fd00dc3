# Bug 2018: a viewer reads a BMC's password in the events

**State:** fixed.

**Found by.** An independent review of the operator's tools.

**How it showed.** A password began with `*`, and had no quotes. The refusal quoted YAML's "unknown anchor", and the refusal became an event.

**Cause.** Errors quoted a file of secrets. Between braces, the part of a password after a comma also became a key, and errors name keys. The reflectors' `--peer-keys` had the same leaks, into the log. A fence agent's output was cleared only of the exact values of options with certain names.

**Fix.** No error of any settings file quotes an anchor. The two files of secrets refuse a key without a value by its line alone. An agent's output is also cleared of passwords in URLs, and of their escaped forms.
No such list can be complete, since an agent may read its password elsewhere. So viewers get events without the agent's words.

**Cost.** Viewers do not see why a fence agent has failed. Webhooks get the cleared text. Events that are already stored stay as they are, so change a password that has been shown.

**Test.** `TestNoMistakeInTheOptionsShowsAPassword`, `TestAnAgentsErrorShowsItsCauseAndNoSecret` and `TestAViewerReadsNothingThatAFenceAgentHasSaid`.
