//! What a Tidelog validator keeps on disk. `docs/internals/storage.md` is the long form of this.
//!
//! | folder | holds | bounded by |
//! | --- | --- | --- |
//! | `safety` | the records that forbid contradicting a signature | compaction |
//! | `own` | batches that were accepted here | what is unordered, and some 64 MB more |
//! | `chunks` | the own chunk of each batch that was voted for | a hard budget |
//! | `blocks` | the decided blocks, perhaps with gaps | a budget, while the archive works |
//! | `log` | the retrieved prefix and its Merkle tree | an optional budget, and a part of the blocks' |
//! | `catalogue` | the root of the list of the archive's packs | about a page, and 60 bytes a day |
//! | `losses` | what is lost and not yet restored, and the gaps of a bucket | joining neighbours |
//! | `scrub` | where the reading and the listing of all this go on after a start | one small file |
//! | `payers` | the fingerprint of the list of payers that it has pinned | one small file |
//! | `set-aside` | damaged files that were given up | four of each kind |
//! | `reserve` | nothing: a file that keeps room for a start on a full disk | 50 MB |
//! | `archive` | what the budgets pushed out, unless that goes to a bucket | nothing |
//!
//! Every byte is checksummed, damage is told from a torn tail, and nothing damaged is ever served.
//! A read has three outcomes: the value, `None` if it is missing or fails its checksum, and an
//! error. An error says nothing about the bytes, so nothing is forgotten or overwritten for it.
//!
//! Neither memory nor the time to open grows with the log. The crate has no clock or
//! randomness, starts threads only to wait for a real disk or bucket, and meets the world only
//! through [`Disk`] and [`Archive`], so the simulator runs it as it is.

mod archive;
mod archive_copy;
mod archive_key;
mod at_hand;
mod blocks;
mod bookmark;
mod chunks;
mod claim;
mod commit;
mod copy_scrub;
mod disk;
mod error;
mod evidence;
mod findings;
mod foreign;
mod format;
mod fsck;
mod fsck_note;
mod gaps;
mod health;
mod holdings;
mod index;
mod inherited;
mod late_start;
mod legacy;
mod log;
mod losses;
mod maintenance;
mod mending;
mod no_room;
mod open;
mod openings;
mod owed;
mod owner;
mod payers_pin;
mod proofs;
mod rebuild;
mod record_log;
mod reserve;
mod restoring;
mod retry;
mod safety;
mod scrub;
mod settings;
mod shard;
mod shard_fsck;
mod share;
mod spilled;
mod start_files;
mod store;
mod survey;
mod turns;
mod unlisted;
mod unopened;
mod upgrade;
mod wanted;
mod watch;
mod witness;
mod witness_list;
mod writer;

pub use archive::{Archive, BucketArchive, FolderArchive, NoteTrouble, packs::ArchivePlace};
pub use archive_copy::{ArchiveCopy, Place};
pub use archive_key::ArchiveKey;
pub use at_hand::{AtHand, BlockSource};
pub use blocks::Blocks;
pub use commit::Commit;
pub use disk::{Disk, FileId, FolderDisk};
#[cfg(feature = "memory-disk")]
pub use disk::{MemoryDisk, ReadFault};
pub use error::{Error, Result};
pub use evidence::Accused;
pub use format::Location;
pub use fsck::{Inspection, fsck};
pub use fsck_note::{FSCK_NOTE, withdraw_fsck_note};
pub use gaps::{Gap, GapCounts};
pub use health::Health;
pub use log::{Held, Judged, LogEntry, WholeLog};
pub use maintenance::Maintenance;
pub use owner::Owner;
pub use payers_pin::PayersPin;
pub use proofs::{Proofs, ProvenBlock};
pub use rebuild::rebuild;
pub use record_log::RecordLog;
pub use safety::journal::{Site, Witnessed};
pub use safety::{Found, OwnBatch};
pub use settings::{Opening, Retention, Settings};
pub use shard::ShardStore;
pub use shard_fsck::{ShardInspection, fsck_shard};
pub use store::Store;
pub use tidelog_files as durable;
pub use turns::{AnyTime, Turns};
pub use wanted::OwedBatch;
pub use witness::{Lineage, Marked, Witness};
