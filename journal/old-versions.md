# Where support for old programs ends

**The problem.** 0.2.0 kept fallbacks for agents of 85a756e2 and 8d6a4501. Several took an unknown call for an empty answer. An agent that lacked `ShowDisks`, for one,
counted as sharing every disk. The fake agents of the unit tests lacked those calls too, so the tests ran the fallbacks and not what a fleet runs.

**The decision.** Programs older than a5fe861a get no code of their own. What they stored still opens.

| Old part | What happens |
| --- | --- |
| An agent | An unknown call is an error. An agent without `Moves` sends no VM, and the refusal says to upgrade it. |
| A libvirt hook | The host neither sends nor takes a domain. The doctor also warns of 0.2.0's. |
| A guest's keeper | `ferry audit` names the guest. `keeper/previous.go` stays, since a fleet of 0.2.0 may have such guests, and it is their only protection. |

**Only considered: a host with any old part takes no VM.** An old keeper harms only its own guest, and the cure is a move. If every host had one, nothing could move.
An agent of 8d6a4501 says nothing that marks it, since 0.2.0 reports no release either. So the refusals stay where an old agent would do harm: a boot of a domain, and a new policy.

**A wrong guess.** We took the branches for dead code. Deleting them failed four tests of the command, whose fake agents had been answering "unknown call" all along.
