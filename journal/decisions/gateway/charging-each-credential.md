# Charging each credential for what it makes the gateway hold

## The problem

Independent tests, run by models, found six ways in which one application stopped another or exhausted the gateway, each within its documented limits.
All had one of two forms. A limit counted items whose size the application chooses: 8,192 keys in the queue, 1,024 messages for the driver, 16 coded batches, 64 statements.
Or each credential had a limit, and nothing counted their sum: 64 reads each, against 256 requests at a node and 768 descriptors.

## The choice

`crates/gateway/src/budget` has the only ways to hold something for an application, and the crate's `clippy.toml` forbids channels, semaphores, LRU caches and new connections elsewhere.

- A `Budget` is a credential's own. The listener already had it.
- A `Pool` is shared. What is given back goes to the waiting application that holds least. It replaces the pairs of semaphores for receipts, and the audit log's queue in order of arrival. It also bounds the offers to the driver, and the reads at nodes.
- A `Cache` is shared and counts bytes. The application that holds most loses its oldest item. It replaces two LRU caches and the list of cursors.

The queue of new keys now counts bytes too, but is no pool: its limit follows the log's rate, and its keys outlive their requests.
The driver's own channels are exempt from the lint, since its messages only refer to what callers hold.

## Reads at nodes

| option | result |
| --- | --- |
| Give each credential an equal part of the node's requests, and refuse the rest with 429. | Not built. Seven credentials would have 13 reads each, and fifty would have one. That gives up the documented 64. |
| Let all followers of a topic share one request. | Not built. It does nothing for followers of different topics, and each follower has its own place, tail and late check. |
| Let followers wait with no request, and poll when one watcher sees the log grow. | Not built. Every payee would pay a round trip for each block, also at an idle gateway. |
| Let reads take 96 turns, which end only while another read waits. | Chosen. Up to 96 reads behave as before. |

With 384 followers and a modest reader at three locked mirrors, the modest one's answered reads rose from 5 to 60 of 60. The followers that lacked a payment after 5 s fell from up to 236 to none.
With 448 followers, the descriptors fell from all 1,024 to 62. Both were development builds on a busy machine.

A turn that simply lasted half a second would never finish a page on a thin link. So a read keeps its turn until a page has come, and a follower that gets none for a time that doubles.
At first only followers made way. Other reads then waited behind long ones, and could be refused in the middle, so those make way after 5 s.
A paused reader says nothing while the log is idle, and would always use all that time. So a follower at the tip begins a new read instead, whose empty first page ends its wait and is given to nobody.

That first kept all followers at a mirror that was cut off, as an independent test showed: half a second is too short for a read to turn to another source.
Such a follower now asks a second source as a reader that polls does.

At first a credential with many turns lost one at once to any other, also in the middle of a page. On a link of 20 Mbps, another credential's polls then left its reads 21 of 175 MB.
So 24 more turns are kept for credentials that hold few, and a turn is not taken away before its first page.

Connections for each turn would have kept reads apart entirely, but a node with 128 listed clients allows each only about 27. So they go by credential, in eight sets.

## What stays

A flood of silent connections from an application's own address still cuts off that application's new ones before their first request. Until then the two look the same, and the port can hold only so many.
Having the kernel defer silent connections was considered. A flood that sends one byte each would pass that.

A gRPC `Read` without `parts` still needs a higher limit for a batch of over 4 MiB. To split it would make an application that resumes from `next` book its first part twice.

## What the gateway's fixes cost in all

`cargo bench -p tidelog --bench gateway -- --seconds 12` ran on a quiet machine of 32 hardware threads, for 0.4.0 and b7266492 in turn, three times each. The gateway had four cores. The later build also has the changes that were made for speed, so this does not show the cost of charging alone.

| | 0.4.0 | b7266492 |
| --- | --- | --- |
| gRPC, 250 bytes, saved a second | 206,000, 215,000, 213,000 | 330,000, 346,000, 348,000 |
| their p99 at that full load, ms | 180, 145, 143 | 435, 343, 362 |
| gRPC, 2 KB, saved a second | 52,000, 60,000, 63,000 | 70,000, 84,000, 91,000 |
| their p99 at that full load, ms | 256, 198, 208 | **1,675, 1,536, 1,363** |
| HTTP with receipts, saved a second | 18,400, 18,400, 18,100 | **17,900, 17,600, 15,700** |
| its processor time for each, µs | 129, 130, 132 | **152, 144, 172** |

HTTP has become about 4% slower, and costs about 15% more processor time, of which 3% were known from the work on speed. The rest is not traced. The client sends as much as is answered, so the longer waits over gRPC are probably those of the larger queue, and we did not time both builds at one rate.
