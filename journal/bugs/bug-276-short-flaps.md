# Bug 276: a host that flaps briefly is never on probation

**Fixed.** An independent review cut or froze three hosts for 300 to 700 ms every few seconds. A drain sent five of its nine VMs there, and 932 requests were lost.

The leader knew of a host's failures only from its polls. A poll came once a second and counted as late after 500 ms, so it missed a short flap.
Among 4,000 hosts a poll came every 8 s, and missed most long flaps too.

## The fix

Each agent streams a beat to the leader, with a digest of its status (`inventory/pulse.go`). A beat that is 250 ms late counts as a stall, and two stalls put a host on probation.
The leader ignores a gap during which it was itself frozen or had no processor.

| Fleet | A beat every | Shortest flap that is always seen | A quiet host is polled every |
| --- | --- | --- | --- |
| up to 100 hosts | 100 ms | 350 ms | second |
| 1,000 | second | 1.25 s | 10 s |
| 4,000 | 1.5 s | 1.75 s | 40 s |

A host whose beat is late, or whose digest or records have changed, is polled within a second, as far as 500 polls a second allow.
`TestADrainKeepsOffHostsThatFlapBriefly` covers the flaps, and `TestAQuietHostOfALargeFleetIsSeldomPolled` the polls.

| Also considered | Why not |
| --- | --- |
| Stream the status itself | Many conclusions need a report that was asked for after a record changed, and the ledger's clock needs a round trip. A beat only says when to ask, so a lost or false one costs time and nothing else. |
| Beat every 100 ms in any fleet | That is 40,000 messages a second at 4,000 hosts. At 1.5 s the beats take the place of the connections' pings. |
| Have the agent report its own gaps | It would notice a freeze, but not a cut. |

**Limit.** In a fleet of thousands, a flap of half a second is seen only about one time in six. Among 300 modelled hosts, cuts of 400 ms were noticed, and cuts of 150 ms were not.
