# The journal

The journal says why Tidelog is the way it is: each problem, the options with their numbers, the wrong guesses, and the choice.
Its pages describe the day on which they were written. The present is in [the protocol](../docs/internals/protocol.md) and in [performance](../docs/performance.md).

Begin with an area's page. It names the decisions that are in force, and those that are superseded.

| area | covers | |
| --- | --- | --- |
| [agreement](decisions/agreement/README.md) | lanes, quotas, leaders and the order | [bugs](bugs/agreement/README.md) |
| [network](decisions/network/README.md) | the mesh, and sharing a link | [bugs](bugs/network/README.md) |
| [time](decisions/time/README.md) | clocks, deadlines and statements | [bugs](bugs/time/README.md) |
| [gateway](decisions/gateway/README.md) | paying exactly once | [bugs](bugs/gateway/README.md) |
| [reading](decisions/reading/README.md) | receipts, topics, mirrors and shards | [bugs](bugs/reading/README.md) |
| [clients](decisions/clients/README.md) | the client port, the libraries and the export | [bugs](bugs/clients/README.md) |
| [members](decisions/members/README.md) | founding, charters and handovers | [bugs](bugs/members/README.md) |
| [storage](decisions/storage/README.md) | disks, the archive and restoring | [bugs](bugs/storage/README.md) |
| [recovery](decisions/recovery/README.md) | old disks and the witness | [bugs](bugs/recovery/README.md) |
| [testing](decisions/testing/README.md) | the model, the simulator and the lab | [bugs](bugs/testing/README.md) |

[Where the time goes](where-the-time-goes.md) follows the main job at full size. There are also [measurements](measurements/README.md) and [reviews](reviews/README.md).

## Where a new page goes

| a page about | goes to | and then |
| --- | --- | --- |
| a decision | `decisions/AREA/` | Add a sentence to that folder's `README.md`, and move what it replaces to "Superseded". |
| a mended bug | `bugs/AREA/` | List it in that folder's `README.md`. |
| runs that decided nothing by themselves | `measurements/` | List it in that folder's `README.md`. |
| an attempt to break something, or the checks of a release | `reviews/` | List it in that folder's `README.md`. |

No page is ever deleted.

## The versions that the pages name

| commit | is |
| --- | --- |
| 84a566a | **the first version,** which the pages call 0.1 |
| 77a5a8b | the release that brought gateways, topics and page receipts |
| 190bdfcc | the release that mended the bugs of 77a5a8b |
| babd862 | a build that was never released |
| ec3b636a | release 0.3.0, with signed batches, mirrors and charters |
| c7995528 | the release that mended the bugs of 0.3.0 |
| fb3491b7 | release 0.4.0, with sealing, deadlines and shards |

*The starting design* is the plan that we had before there was any code.
Older pages keep the words of their day. A *runner* is now a proposer, a *finish* a commit certificate, a *status* a view change, a *led view* a leader view, and a *jump* a fast-forward.
*The cue* is `status` showing nothing to restore, after which another disk may be replaced. [The glossary](../docs/glossary.md) has today's words.
