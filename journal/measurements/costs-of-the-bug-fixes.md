# What the bug fixes cost

This page describes 190bdfcc. [Upgrading](../../docs/upgrading.md) has the steps that still apply.

Earlier releases are named by their commits: 77a5a8b is the last before these fixes, and 710e52e, 9fda282 and c0dfc3d have more and more of them.

77a5a8b against builds with most of [the fixes](../README.md), in turn, three runs each, on one idle machine of 32 cores with ext4 and the
model's links. The reports were not kept. The main job, with 128 validators, takes many machines and has not been measured since.

| scenario | commit | saved tx/s | p50 ms | p99 ms | missed |
| --- | --- | --- | --- | --- | --- |
| steady-16 | 77a5a8b | 49,560 / 49,515 / 49,549 | 555 / 587 / 563 | 943 / 1,039 / 935 | nothing |
| | 1d2e572 | 49,383 / 49,549 / 49,541 | 631 / 563 / 599 | 975 / 923 / 995 | nothing |
| third-slow-shallow-16 | 77a5a8b | 59,584 / 59,538 / 59,539 | 1,003 / 991 / 995 | 3,775 / 3,439 / 3,167 | the fast members' p99, at 2,703 / 2,719 / 2,639 (≤ 2,500); once also 10 reconnects (≤ 5) |
| | 1d2e572 | 59,590 / 59,597 / 59,527 | 1,007 / 983 / 1,023 | 3,823 / 3,455 / 3,743 | the fast members' p99, at 2,687 / 2,607 / 2,879 |

The ranges overlap everywhere, though the medians are up to 9% higher. In `steady-16` the p99 until a transaction can be read was 951 / 1,063 / 1,039 ms before, and 1,287 / 1,031 / 1,079 after.
An earlier series, at a497ae6, had the wasted download there rise from 1.65 to 1.98 Mbps.

A later series, made the same way on a noisier host, cannot tell the two apart: the runs of one commit differ by more than the commits do.

| scenario | commit | p50 ms | p99 ms |
| --- | --- | --- | --- |
| liar-16 | 77a5a8b | 547 / 575 / 1,703 | 891 / 959 / 2,751 |
| | 9fda282 | 567 / 639 / 635 | 895 / 2,415 / 1,175 |
| swinging-16 | 77a5a8b | 1,327 / 1,319 / 2,271 | 2,175 / 2,175 / 38,911 |
| | 9fda282 | 1,319 / 1,351 / 1,351 | 2,143 / 5,791 / 2,559 |

`crowd-128` was too much for that machine with either commit. Of 3,003 tx/s, 77a5a8b saved 2,178 and 2,095 (the third figure was not kept), and 9fda282 1,703, 2,689 and 1,187.
The first run of 77a5a8b also ended with transactions that were not yet in the log.

A third series has one clear cost: **while a third of the links are slow, the median wait is 12 to 21% longer, and the p99 is 3.0 to 3.7 s, where it was 2.3.** It was not traced to one fix.

| scenario | commit | saved tx/s | p50 ms | p99 ms | missed |
| --- | --- | --- | --- | --- | --- |
| third-slow-16 | 77a5a8b | 60,139 / 60,140 / 60,066 | 935 / 939 / 951 | 2,287 / 2,351 / 2,319 | nothing |
| | c0dfc3d | 60,056 / 60,112 / 60,023 | 1,047 / 1,135 / 1,103 | 3,743 / 3,615 / 3,007 | nothing |
| liar-16 | 77a5a8b | 49,619 / 49,603 / 49,264 | 563 / 587 / 571 | 903 / 1,015 / 1,255 | nothing |
| | c0dfc3d | 49,448 / 49,600 / 49,462 | 707 / 583 / 575 | 1,279 / 911 / 915 | nothing |
| peak-16 | 77a5a8b | 389,711 / 344,944 / 381,215 | 1,215 / 1,231 / 1,183 | 1,895 / 6,367 / 5,855 | throughput and p99, twice |
| | c0dfc3d | 388,900 / 389,942 / 389,287 | 1,151 / 1,207 / 1,215 | 2,063 / 2,655 / 2,383 | the p99 once, at 2,687 (≤ 2,500) |

A fourth series, at 51996ad, which has all but the last few fixes, shows that cost again and no other. No run missed anything.

| scenario | commit | saved tx/s | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| third-slow-16 | 77a5a8b | 60,035 / 60,092 / 60,080 | 955 / 947 / 935 | 2,319 / 2,479 / 2,287 |
| | 51996ad | 59,969 / 60,105 / 59,712 | 991 / 1,007 / 1,095 | 3,375 / 3,247 / 3,263 |
| steady-16 | 77a5a8b | 49,403 / 49,544 / 49,395 | 611 / 563 / 595 | 951 / 919 / 935 |
| | 51996ad | 49,520 / 49,552 / 49,409 | 575 / 567 / 603 | 963 / 927 / 1,003 |

**A validator is not ready while too few peers [say that they vote](../bugs/clients/ready-without-voters.md),** and for up to 3 s after that. **A stop** waits 2.7 s in all for a slow disk or archive, where it waited up to 4.

**A request whose answer has broken off** is [sent again](../bugs/agreement/backfill-that-stops.md) after 20 s of silence, so a peer that was only slow may send that answer twice. After that silence, blocks and leaves are [asked of another peer too](../bugs/agreement/search-that-waited-for-a-dead-peer.md).

**A reader of payments** [closes its stream while it looks back](../bugs/reading/look-backs-that-blocked-their-connection.md), and downloads up to 4 MiB again afterwards. A current read then waits for a new barrier, and so fails if the log has stopped meanwhile. **A gateway's page that was read ahead** over a second ago
[waits for a round trip](../bugs/reading/old-prefix-in-a-page.md) to a validator, and is read again if none names its prefix. So it gets 503 while all that the gateway may use hang, where it was served from memory.

**After a read has waited for a silent home,** the client's new reads [begin at another validator](../bugs/reading/each-page-waited-for-a-hung-home.md) for 20 s, also if home is back sooner.

**Python's `Gateway.pay`** [takes no file or iterator](../bugs/clients/python-paid-the-tail-of-an-iterator.md) as its data.

**A dialer sends five SYNs a second** to [a peer whose machine does not answer](../bugs/network/dialing-a-flapping-link.md). **A client whose validator takes over 1.5 s** sends one transaction in 20 s
to [another](../bugs/gateway/home-that-dawdles.md). **A validator whose disk fails twice in a row** is [not ready for 5 s longer](../bugs/storage/full-disk-never-paged.md).

**A bucket that outlives its disk** is [read once](../bugs/storage/kept-bucket-restored.md) from end to end. Each start lists its newest folders.
Each archived slot has a [tag](../bugs/storage/forged-packs.md) of 33 bytes, and those that earlier releases archived without one are downloaded again. Whole batches from an archive are checked, which codes them again. The [scrub of spilled chunks](../bugs/storage/forged-spilled-chunks.md) reads their blocks too, and each fetch of one takes its fingerprints.
A recoding travels [with its leaf's hash](../bugs/storage/forged-recodings.md), of 32 bytes. Slots that were thinned without tags are [downloaded again](../bugs/storage/forged-forms-and-sums.md) if `log/index` is lost. The name of a pack that skips slots is 24 characters longer, and earlier releases cannot read it, nor today's tags.
While all peers are slow to give blocks they [take turns](../bugs/storage/restoring-from-slow-disks.md), liars included.

**A gateway's payments take two saves in a row** if they have 6 or 7 topics or nearly the largest size, and beyond the first 1 MiB of a second. That much it downloads again, and one payment of each later sending.
At 50,000 a second the median wait rose from 97 to 186 ms, with the same throughput. [Its journal page](../bugs/gateway/backups-that-raised-no-alarm.md) has the rest.

**A gateway's first payment after a start or a halt waits** until it has [read its seals to the head](../bugs/gateway/backup-put-back-in-place.md). With four idle validators it took 70 to 150 ms, and 70 to 120 before.
While fewer than f + 1 download it takes seconds, and while none does it stays pending. After a long stop the gateway first reads its topic in all slots since, which is slow in the archive.
After a stop of 200 s, in which the log grew by 25,000 slots at 0.55 MB/s, the first payment took 9 s with archives on disk, 5 s with one validator down, 20 s with its own hung, and 19 s with a bucket that answers in 30 ms. Under 9fda282 it took 0.1 s.
That is 3 to 10% of the stop, in single runs on a busy machine. If it is linear, a night's stop at that load costs 20 to 70 minutes. While no validator can read those slots it pays nothing, which is [a known issue](../bugs/gateway/keys-held-after-a-long-stop.md).
Once keys have waited 10 s, `/readyz` says 503 and `tidelog_gateway_moved` is 1, so a load balancer drops a gateway that would still take keys and serve reads.

**Its first payment after a pause of over 2 s waits** [for its seals too](../bugs/gateway/a-gateway-that-woke-up.md), and so does the first after its date has jumped ahead. With four idle validators it took 33 to 69 ms, and 21 to 87 before, on a busy machine.
With one that downloads it took 12 s. It waits for 30 s at the most, from the latest pause.

**A validator refuses a payment whose head it has not ordered yet,** so one that is behind takes such payments only when it has caught up.

**The chunk store keeps [a sum for each chunk](../bugs/storage/chunks-of-an-earlier-disk.md),** of 8 bytes in memory, and a start verifies four chunks of each segment. Neither was measured.

**Repairs wait while the whole log is at its budget,** so [damage stays](../bugs/storage/repairs-that-filled-the-disk.md) for as long as the archive then takes nothing.
A segment with repairs is archived in [up to two more packs](../bugs/storage/repairs-in-overlapping-packs.md). A damaged slot that a reader meets before its repair is downloaded twice, also if it is for the evidence of an unclean batch.

**An append to the whole log takes three syncs,** where it took one, since [its length is kept elsewhere too](../bugs/storage/old-copies-that-agree.md). For 100 KB on a busy ext4 the medians
of three runs were 2.6 to 2.8 ms, against 0.9 to 1.2. Reads and checkpoints wait for that, and votes do not.

**`submit --key --lines` takes six syncs for each group of lines,** where it took one, and [one more file for each key](../bugs/gateway/garbage-among-sent-lines.md).

**A liar that trickles a receipt** holds its reader for [as long as with a page](../bugs/reading/large-receipts-on-a-thin-link.md). That ends once another answers or f + 1 refuse.
If neither happens, [it can take](../bugs/reading/liar-that-trickles.md) 70 minutes for a pinned Rust client, and days or weeks for any other.

**After every start the cue waits** until the validator has [read all that it holds](../bugs/storage/plain-fsck-tells-nobody.md). By arithmetic that is up to a minute for 6 GB of log and 1.2 GB of archive,
at 100 and 20 MB a second, and then 28 hours for each TB on the disk and 6 days for each TB in the archive. Each slot counts for at least 4 kB. Votes, reads and rolling restarts do not wait for it. `Status` has a new field, `first_pass`.

**On a full downlink the scrub of a bucket [gets a tenth of the link](../bugs/storage/scrub-starves-the-download.md) at most,** so the cue after a start or a loss comes later. For 200 MB it took 246 s at 100 Mbps, where it took 37,
and over 1,100 s at 20 Mbps, where it took 105 and stopped the download. By arithmetic that is 46 days or more for each TB at 20 Mbps. At 1 Gbps and on loopback it came no later, and a folder is not affected.

**[A read that stands failed](../bugs/storage/cue-despite-unreadable-files.md) withholds the cue,** and for up to 25 s after a long fault has ended. A pack that stays unreadable for 25 s is restored from peers and begins a search,
which it does once more after each start for as long as it is there. An unreadable segment of the blocks or the log costs a pass or two over that store. No format changes.
A passing outage of packs can thus make a validator that only votes download and archive the log. Passed-over packs take turns, so each that stays unreadable can put off the return of the others by 25 s.
The 25 s do not count the time that tries take: a pack whose reads hang for the bucket's 30 s is passed over after 5 minutes. The tries have [a thread of their own](../bugs/storage/thinning-behind-a-bad-pack.md), but the scrub's first read of such a pack still holds up thinning for those 30 s.

**[A second copy is read back](../bugs/storage/second-copy-under-an-unreadable-name.md), and a pack is read before it is overwritten.** Thinning, and in the end the download, wait while the copy cannot be read, and for 45 to 65 s, with about 7 listings a second, if the old pack and its `-2` both cannot. One passing error in reading the old pack can leave a needless `-2`. A copy that comes back wrong is put again, under up to three names at each try, so thinning goes on up to 25 s after the bucket is mended.
Each thinning or spill also lists its folder of the archive, up to three times, and reads `owner` as often. **Format:** the name of a pack may end in `-2`, `-3` and so on.
[More packs are read back](../bugs/storage/repairs-after-a-lost-manifest.md): those that a start on a full disk puts, those that fill a gap in the archive, and one segment's after a lost manifest. Such a start frees no room while the bucket gives nothing back.
A start with no room [forgets the pause](../bugs/storage/thinning-behind-a-bad-pack.md#cost) between puts that come back wrong, and repeats them up to twice a second.
**`fsck` waits 30 s for [each pack whose read hangs](../bugs/storage/fsck-stopped-at-a-pack.md).** After five unreadable packs in a row it ends unfinished, with exit code 1.
**[Deleting one of two packs with the same slots](../bugs/storage/second-copy-lost-unseen.md) begins a search,** even if the other is sound, unless it was passed over. Their names take up to about 10 MB of memory.

**`status` takes up to 2 s longer** if it must [pass on what a peer has heard](../bugs/storage/cue-heard-from-a-peer.md), and up to 7 s while one has just fallen silent. `unrestored_slots` also counts the blocks that a validator is fetching.

**Less than 50 MB of free disk pages,** at a validator and at a gateway, and so does [a second halt, however long after the first](../bugs/storage/full-disk-never-paged.md). Load the new alert rules. `Status` has `halts` and `disk_free_bytes`.

**A start on a full disk with no reserve** [overwrites the log's manifest in place](../bugs/storage/segment-deleted-before-its-manifest.md). If a power cut tears that, or the file system copies on write, it waits for room.

**Readers of thinned slots [pay for their recalls](../bugs/reading/recalls-without-turns.md).** A sequential reader takes up to four more round trips to peers before it reads 16 MiB ahead, and reads less ahead beside others.
A client has at most five recalls under way, and on an open port all are one client. A validator may hold 48 MiB more of recalled slots, however many clients it has.

**The client port has up to six more threads,** for [late readers of topics](../bugs/reading/late-readers-of-a-topic.md) and [readers of the archive](../bugs/reading/readers-of-a-hung-bucket.md). Those who read the whole log from the archive
share four threads, where they could take all eight. A read of the disk looks at each slot's row twice, which was not measured. Over HTTP, a validator that is not ready [gives up on a slot](../bugs/recovery/lone-survivor-runbook.md) after 10 s.

**A validator keeps up to 50 MB of its disk in reserve,** for [a start on a full one](../bugs/storage/start-on-a-full-disk.md). It also hashes [each pack that it fetches](../bugs/storage/foreign-packs.md) from its archive, which was not measured.
Thinning on a full disk [borrows the reserve](../bugs/storage/halted-after-the-bucket-was-back.md) for each deletion. Another writer or a crash in that moment can take it, and it then grows back only into plentiful room. A program that keeps filling the disk took nearly all of it in six runs of six. A restart then helps less than before, and somebody must make room. A start on a tight disk that fails to thin keeps 100 KB even if it had no reserve.

**A peer's rates are lower,** and from n = 19 so are the answers that it may draw ([the limits](../bugs/network/unasked-bytes.md)). Arithmetic shows that an honest one keeps within them.
For that, a large batch whose offer a connected peer has dropped is offered again only after the time that it takes at its lane's quota.
While ordering stalls, an owner stops accepting once 10 s of any of its rates are unordered.
**A link stamp has one more flag,** and liars that flood f honest validators can now [hide a queue](../bugs/network/idle-link-looks-full.md), where they could make one up.

**A socket to a near machine or proxy is [not slowed below 44 KB/s](../bugs/network/socket-that-slept.md),** nor is any on the lab's modelled links. A link that collapses can queue for longer, which was not measured.

**A client may hold 2 MiB more at a validator,** and one receipt beyond that, so that [its reads do not hold up its receipts](../bugs/gateway/receipts-behind-slow-reads.md).

**A Python reader has a thread and a connection for each [spare that hangs](../bugs/clients/a-hung-spare-and-python.md).** With several validators and a `timeout` under 40 s, a read that gets nowhere fails up to half of that later, and 10 s at most.
If a liar floods while the only other in the list hangs, a read fails after about 11 minutes instead of 3, with the default `timeout`.

**A download that is late round after round** leaves [one request open at each peer](../bugs/network/growing-delays.md), so up to one answer from each may come twice.

**The whole log takes up to a quarter more room** for batches of payments, within its budget, for [the outlines of their topics](../bugs/reading/late-readers-of-a-topic.md).

**A lane with a low quota of bytes gets fewer batches a second:** below 237 KB/s at 128 validators, [and never fewer than one](../bugs/agreement/tiny-mended-batches.md).
Upgrade its owner first, as when a quota is lowered, or the others hold its lane up for what it has sent beyond that.

## Upgrading from 77a5a8b

- **The wire has version 5,** where 77a5a8b has 2, 710e52e has 3 and 9fda282 has 4, so stop all validators and upgrade them together. Their folders open as they are.
- **There is no way back.** The first start gives the file `owner` format 3, and earlier releases then refuse the folder, since [they would take its new packs for lost](../bugs/storage/way-back-to-an-earlier-release.md).
- **A validator with `keep = "whole"`** downloads once what an earlier release [had thinned](../bugs/storage/forged-forms-and-sums.md), if `keep` was changed.
- **A validator whose unreleased spilled packs skip slots** [makes up for those once](../bugs/storage/gaps-of-old-packs.md). If it only votes, it downloads the log up to the last of them, or until that is released, and its cue waits.
  It votes and serves meanwhile. Until then `fsck` lists those slots as missing chunks and exits with 1, also before the first start.
- **A validator that has ever evicted chunks** under any earlier release [owes once](../bugs/storage/packs-that-were-never-listed.md) the unreleased ones that it cannot account for. One that downloads has them as soon as it has caught up,
  and one that only votes at the next release. **While more than f only vote, each of those will as a rule download all the unreleased log once,** and its cue waits. It votes and serves meanwhile, so all can do that together.
  Until then `fsck` lists those slots as missing chunks and exits with 1, also before the first start. `spilled/index` has one more byte.
- **A liar's mended batches that were archived without tags** are [downloaded once more](../bugs/storage/forged-recodings.md), as the scrub or a read meets them. `status` counts them as slots to restore, and a search begins.
  Where they lie in over 1,024 runs, slots between them are downloaded too.
- **A gateway converts its outbox** at its first start, and the old release then refuses it. That start reads every settled record, and a damaged one stops it, with a way to go on. Delete older backups.
  An outbox of 710e52e is converted likewise, without that reading. **Start either once with `--upgrade`.** New keys then get 503 until the gateway has read its own topic to the head:
  from its last payment, or over all that it remembers if 710e52e had converted it before. That was not measured on a large outbox. Without the flag they get 503 for 32,768 slots more, which took 18 minutes in an idle log of four validators.
  A stranger who has imitated the outbox before [its first payment](../bugs/gateway/two-cleared-copies.md) forces one more start, with `--ignore-imitations`. The outbox has format 4, so 9fda282 refuses it too.
- **A validator takes up to 50 MB of its disk at once,** as a reserve, if as much again stays free.
- **A new outbox needs `--new`.** `tidelog dev` passes it [only while its log is empty](../bugs/gateway/dev-made-a-second-outbox.md).
- **A [failed compaction](../bugs/gateway/index-compaction-died.md) of a gateway's index** halts its outbox for a second. If tables pile up, payments wait while they are merged, or while the index is made anew.
- **A gateway's [index counts against `--disk-mb`](../bugs/gateway/index-outgrew-its-quarter.md)** where the disk has no other room for it. With just a quarter more, the budget holds about an eighth fewer payments of 250 bytes, and almost half fewer of 10 bytes. The index has one more entry for each segment, which earlier releases ignore.
- **What is pending at a gateway [counts twice against `--disk-mb`](../bugs/gateway/burst-filled-a-gateways-disk.md)** where the disk has no other room for its settlements. Requests then wait sooner, and keys that are past `--keep-hours` are forgotten sooner.
  A disk that an earlier release has filled with a burst must be grown once. The outbox [measures its index](../bugs/gateway/index-counted-twice.md) once a second, and makes one [with over 255 runs](../bugs/gateway/index-with-over-255-runs.md) anew. No format changes.
- **Each pending request at a gateway also counts [16 KiB for its proof](../bugs/gateway/proofs-filled-a-gateways-disk.md),** on such a disk. A settlement that finds no room all the same waits until old keys can be forgotten,
  or the disk is grown. A request that is too large for the rest of the budget is far slower: with `--disk-mb 64` on 80 MB and 55 MB used, 50,000 small payments took 11 s, and 1.7 s before.
  With 62 MB used, 6,410 of 20,000 were saved in 25 s and the rest refused, where all were saved in 0.3 s. These are single runs on a busy machine.
- **A page proof that would take the room of other pending payments [gives way to a compact one](../bugs/gateway/proofs-filled-a-gateways-disk.md#compact-proofs).** The gateway downloads that batch, and that payment waits
  until f + 1 validators have, or until there is room. Up to 64 MiB of such proofs wait in memory, and beyond that all settlements do.
  An outbox that an earlier release has already filled with proofs stays stuck after the upgrade, until its disk is grown. **Format:** neighbours now share a compact proof too, so the outbox has format 5, which all earlier releases refuse. One of format 4 only gets a new label, and needs no flag and no wait.
- **A record that [the disk fails to read](../bugs/gateway/failed-read-taken-for-damage.md)** gives 503 and not 500, and holds up the check for an old outbox until it can be read.
- **A key that this `submit` has used with `--lines`** is refused by older ones, which call its file damaged. One that is running already [stops at its next new line](../bugs/gateway/older-submit-still-running.md). The hashes of the lines are copied once, to a new file. After a power cut under 9fda282, run that release once more before you upgrade.
- **`submit` refuses to mix** `--lines --key K` and single payments under `K/NUMBER`, and **`export` refuses a topic** that no payment can have.
- **A token goes to one validator,** which `--via` or `--node` must name, or in Python `node`, even if it is validator 0. Failing over to other locked ports takes a certificate.
- **A `--via` that [fits two validators](../bugs/clients/name-like-an-id.md)** is refused, so a service with one needs another before its upgrade. The ceremony refuses a name of digits only, and a `client` whose host is no DNS name or IP address. Cluster files load as before, unless a host has a character that is neither printable ASCII nor a letter or digit.
- **A client counts a validator with [a malformed address](../bugs/members/one-odd-client-address.md) as unreachable,** so a typing error in one address no longer stops its start.
- **A gateway or a follower [waits for the URL in `--via`](../bugs/gateway/gateway-before-its-validator.md),** also for a mistyped one. Without `--node`, its messages may then call that validator 0.
  It exits if the port's certificate is not trusted, and says that it waits also under `--json`, on standard error.
- **A short command with `--identity` and no `--node` [waits for silent validators](../bugs/gateway/gateway-before-its-validator.md#a-short-command-did-not-wait)** if none answers or all that answer deny it, and for one that admits it but cannot serve yet.
  So while one is down, a certificate that nobody admits fails only after the timeout, of 30 s by default, and so does any command while all are. A read from a validator that is restoring its log, or was restarted and has no quorum, begins that much later, unless `--node` names it. That wait comes before the command's own timeout begins.
- **A read that is denied asks all other validators** before it ends, and not only f.
- **A command with `--identity` and no `--node` tries the rights that it needs** before it chooses its home. That takes a round trip for each, and up to 5 s if no validator gives them all and one is silent.
- **A submission that is [denied after an attempt that may have arrived](../bugs/gateway/denied-though-saved.md)** ends as one with an unknown outcome: `Error::Timeout` or `Error::Unpaid` in Rust, and `TimeoutError` in Python.
  Code that renews a token on `Denied` or `Refused` gets those from its next call.
- **A file in `--ca` is refused** if two keys in it could vouch for one host and one is a port's, or if a port's certificate among others names two validators' hosts. Split it into a folder with a file for each validator.
- **A Python client** names a TLS context for each validator, if it trusts their certificates one by one. Each holds one certificate, and comes from no `capath`.
- **Python [tries again after a proxy's error](../bugs/clients/proxy-taken-for-the-server.md),** so an address at which another web server answers 404 gives `TimeoutError`, and not `Refused` at once.
- **A gateway's gRPC `Read` has new fields,** `parts`, `from_index` and `next_index`, with which every page keeps to 4 MiB. An older gateway ignores them, so upgrade all gateways before an application uses them.
- **A page of over 50,000 transactions** is downloaded twice if its reader must look back. A gateway's HTTP page ends there, and does not wait for room.
- **A gateway's `Submit` has a new state,** `STATE_UNAVAILABLE`, for a payment that used to end the stream. An application must send it again with the same key.
- **An exporter opens a second connection** for a moment, every 30 s for which a write waits, and each write takes one more statement. It ends its own `COPY` if no row of it has arrived in 30 s.
  Through a pooler with no connection to spare, a run without `--follow` fails if the rows that sockets and pooler have buffered take over a minute to reach the server.
- **An exporter leaves a machine that vanishes in a write** when [it next asks after its session](../bugs/clients/a-slow-trigger-stops-the-exporter.md), which is later than 30 s if no rows have got through since an earlier outage.
  It keeps waiting while the machine of its session refuses it, even if another host or address is down. To learn that takes [one more try to connect](../bugs/clients/a-slow-trigger-stops-the-exporter.md#a-wait-of-15-minutes), and at a frozen server 5 s more.
- **A bucket at an `http://` endpoint** without `allow_http`, which never worked, now stops the start.
- **`fsck --rebuild` refuses to run as root** on a folder of [another user](../bugs/storage/rebuild-by-root.md).
- **`fsck` exits with 1 on [more damage that costs nothing](../bugs/storage/fsck-and-harmless-damage.md),** until a start or a rebuild has mended it. A start reads seven small files once more. No format changes.
- **`tidelog_alarm` also rises** while [the whole log cannot be written](../bugs/storage/silent-write-errors.md).
- **An open client port** must be addressed as `localhost` or by its IP address.
- **The scrub reads [what a start needs](../bugs/recovery/journal-that-nobody-read.md) once a minute:** the journal, the unordered own batches, and four segments of up to 16 MB. No format changes.
- **That reading has [a thread of its own, and is repeated until it works](../bugs/recovery/journal-left-unmended.md).** While it fails the cue is withheld, and for up to 7 s more. A file that answers `EIO` is written anew. No format changes.
- **A reopening that [reads garbage in `own/`](../bugs/storage/garbage-during-a-reopening.md)** stays halted until that ends, and keeps a damaged last segment, which `fsck` names until it expires. No format changes.
- **One that [reads garbage in the chunks, the blocks or the log](../bugs/storage/garbage-in-the-other-series.md)** keeps that segment too, and leaves real damage to the search. No format changes.
- **An [old manifest](../bugs/storage/old-manifest-in-a-reopening.md)** of the chunks, the blocks or the log begins a search, and at a start has all their segments read. Each roll and opening measures one more file. No format changes.
- **An ordered own batch that [seems damaged](../bugs/storage/garbage-in-the-retry-cache.md)** is taken from the log for the retry cache, and submissions wait for that. No format changes.
- **A start cuts off [junk behind `log/index`](../bugs/storage/junk-behind-the-index.md),** and searches the stores once. `fsck` names the file until then. No format changes.
- **A client with `read_bytes_per_s`** gets [about a second of its rate](../bugs/reading/readers-that-timed-out-on-their-rate.md) from one `GET /v1/log`, or one batch. Its reads wait if it hangs up on more than four times its rate. No format changes.
- **Copies of unordered own batches [get segments of their own](../bugs/storage/copies-of-unreadable-batches.md),** and stay in memory until all in such a segment are ordered. No format changes.
- **An own batch that [cannot be read for the retry cache](../bugs/storage/unreadable-ordered-batch.md)** is taken from the log. While that cannot give it either, the disk is tried every 11 s, not every second.
- **A validator that only votes takes such batches [from its peers](../bugs/storage/garbage-in-the-retry-cache.md#at-a-validator-that-only-votes),** 16 at a time, after each start or reopening until they expire. Its submissions wait for that,
  where it used to leave a damaged batch out. No format or message changes.
- **`/readyz` and gRPC health fail [once submissions have waited 5 s](../bugs/agreement/silent-wait-for-the-retry-cache.md)** for the retry cache, so a load balancer drops a validator that would still serve plain reads.
- **After any damage the cue waits** until a pass of the scrub has found nothing new, which can take hours on a very large log.
