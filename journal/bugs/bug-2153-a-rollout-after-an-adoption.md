# Bug 2153: a rollout is refused for a domain that has just been adopted

**State:** open. No fix has been tried.

**How it showed.** In an independent review of the core, six of eight dry runs that came straight after `ferry vm adopt` said that Ferry does not manage the domain.

**Cause, by reading.** A rollout goes by the host's last poll, which is older than the adoption. Polling the host before the adoption returns should end that.

**Test.** None, since it does not show every time.
