//! What the targets share. Random bytes rarely get past a signature, a checksum or a request's id,
//! so most targets start from something true, and let the fuzzer choose how to [`bend`] it.

use std::sync::LazyLock;
use std::time::Duration;

use arbitrary::Arbitrary;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tidelog_core::codec;
use tidelog_sim::{Cluster, Shape};
use tidelog_store::{Disk, MemoryDisk};
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

/// The validator that the fuzzer speaks for. It is the first leader.
pub const LIAR: u16 = 0;
/// About one hop on the simulator's calm network.
pub const HOP: Duration = Duration::from_millis(8);
/// As `docs/internals/storage.md` lays a segment out.
const FIRST_FRAME: usize = 40;
const HEADS: usize = 24;

/// For the targets that use sockets. libFuzzer's `main`, unlike Rust's, would die of a broken pipe.
pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { drop(signal(SignalKind::pipe()).unwrap()) });
    runtime
});

/// One change to some bytes. Its place is taken modulo their length.
#[derive(Arbitrary, Clone, Debug)]
pub struct Edit {
    at: u16,
    change: Change,
}

#[derive(Arbitrary, Clone, Debug)]
enum Change {
    Flip(u8),
    /// Replaces the varint that starts here, as postcard and protobuf both write numbers.
    Number(Number),
    Insert(Vec<u8>),
    Remove(u8),
    Truncate,
}

#[derive(Arbitrary, Clone, Copy, Debug)]
enum Number {
    Small(u8),
    /// A little less than a power of two.
    Edge {
        shift: u8,
        less: u8,
    },
    Any(u64),
}

impl Number {
    fn varint(self) -> Vec<u8> {
        let value = match self {
            Self::Small(value) => value.into(),
            Self::Edge { shift, less } => {
                (u64::MAX >> (shift % 4 * 16 + shift / 128)).saturating_sub((less % 4).into())
            }
            Self::Any(value) => value,
        };
        codec::encode(&value).into()
    }
}

/// `bytes` after `edits`.
pub fn bend(bytes: &[u8], edits: &[Edit]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for Edit { at, change } in edits {
        let Some(at) = usize::from(*at).checked_rem(bytes.len()) else { break };
        match change {
            Change::Flip(bits) => bytes[at] ^= bits,
            Change::Number(number) => {
                let last = bytes[at..].iter().take(10).position(|byte| *byte < 0x80);
                bytes.splice(at..=at + last.unwrap_or(0), number.varint());
            }
            Change::Insert(new) => drop(bytes.splice(at..at, new.iter().copied())),
            Change::Remove(count) => drop(bytes.drain(at..bytes.len().min(at + *count as usize))),
            Change::Truncate => bytes.truncate(at),
        }
    }
    bytes
}

/// What the wire form of `value` decodes to after `edits`, if anything.
pub fn bend_value<T: Serialize + DeserializeOwned>(value: &T, edits: &[Edit]) -> Option<T> {
    codec::decode(&bend(&codec::encode(value), edits)).ok()
}

/// The segment or pack `file` with one payload bent. Its frames have the right checksums for `path`.
pub fn forge_segment(path: &str, file: &[u8], frame: u8, edits: &[Edit]) -> Vec<u8> {
    let (opening, mut rest) = file.split_at(FIRST_FRAME.min(file.len()));
    let mut payloads = Vec::new();
    while let Some((heads, after)) = rest.split_first_chunk::<HEADS>()
        && let length = u32::from_le_bytes(*heads.first_chunk().unwrap())
        && let Some((payload, after)) = after.split_at_checked(length as usize)
    {
        payloads.push(payload.to_vec());
        rest = after;
    }
    bend_one(&mut payloads, frame, edits);
    payloads.into_iter().fold(opening.to_vec(), |file, payload| {
        let head = head_of(path, file.len(), &payload).repeat(2);
        [file, head, payload].concat()
    })
}

/// Bends one of the `payloads` of a file. That is mostly a late one, since those are not yet overruled.
pub fn bend_one(payloads: &mut [Vec<u8>], choice: u8, edits: &[Edit]) {
    let age = (usize::from(choice) >> (choice % 8)) % payloads.len().max(1);
    if let Some(payload) = payloads.iter_mut().nth_back(age) {
        *payload = bend(payload, edits);
    }
}

/// The length and the checksums that stand before a `payload`, at `place` in the file at `path`.
pub fn head_of(path: &str, place: usize, payload: &[u8]) -> Vec<u8> {
    let fields = [payload.len() as u32, crc32fast::hash(payload)].map(u32::to_le_bytes);
    with_checksum(path, place, fields.as_flattened())
}

/// `bytes` and their checksum, which covers where they belong.
pub fn with_checksum(path: &str, place: usize, bytes: &[u8]) -> Vec<u8> {
    let sum = crc32fast::hash(&[path.as_bytes(), &(place as u64).to_le_bytes(), bytes].concat());
    [bytes, &sum.to_le_bytes()].concat()
}

/// Replaces the file at `path` by what `change` makes of it.
pub fn rewrite(disk: &MemoryDisk, path: &str, change: impl FnOnce(&[u8]) -> Vec<u8>) {
    let new = change(&disk.read(path, 0, usize::MAX).unwrap());
    disk.truncate(path, 0).and(disk.write(path, 0, &new)).unwrap();
}

/// Four simulated validators that have only just started, one of them the [`LIAR`].
pub fn cluster_with_liar(leader_views: bool, hands_over: bool) -> Cluster {
    let mut shape = Shape { hands_over, ..Shape::of(4).with_liar(LIAR) };
    shape.rules.leader_views *= u8::from(leader_views);
    let mut cluster = Cluster::starting(shape);
    cluster.overhear();
    cluster.run_until_quiet();
    cluster
}

/// With the liar gone, the others must order and read a new transaction, and trust each other.
pub fn expect_recovery(cluster: &mut Cluster) {
    cluster.release().kill(LIAR).run_until_quiet();
    let payment = cluster.submit_any(1, 100);
    cluster
        .run_until("a receipt", |it| it.is_saved(payment) || it.outcome(payment).refused.is_some());
    cluster
        .run_until("one epoch", |it| (2..4).all(|id| it.summary(id).epoch == it.summary(1).epoch));
    cluster.run_until_quiet();
    for honest in 1..4 {
        assert!(cluster.summary(honest).ignored.iter().all(|peer| peer.0 == LIAR));
    }
}
