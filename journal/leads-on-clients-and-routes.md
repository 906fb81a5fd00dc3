# The leads of the reviews of clients and of routes

Independent reviews left leads that became bugs [904](bugs/bug-904-unclaimed-routes-are-not-pushed.md),
[905](bugs/bug-905-a-routers-interface-is-refused.md),
[906](bugs/bug-906-a-webhook-skips-its-backlog.md),
[907](bugs/bug-907-an-external-vm-on-another-host.md),
[908](bugs/bug-908-deleting-large-specs.md),
[909](bugs/bug-909-an-unwritten-list.md),
[910](bugs/bug-910-webhooks-with-commas.md) and
[911](bugs/bug-911-an-alert-for-a-stopped-vm.md). Their tests run daemons in one process, or a forwarder in a namespace.

Two leads are ruled out, by reading.

- `ferry bench fabric` removes only the directory that `newBenchDir` has just made.
- `ferry events web-0` lacks `vm stop web`, because it lists the events that mention a name, as documented. The guide now says to name the group too.
